# Bug: power6-5
# Requires: cc
"""An import that changes the role of an open invitation is killed and repeated. The link that was sent no longer works (OR-4).

The script kills the import at each of its fsyncs in turn, each time for another person. With --control, it is not killed.
"""

import itertools
import re

from power_disk import IS_CONTROL, build_fault_library, driver, require_set_up, run_main, set_up


def main():
    root = set_up()
    library_path, relay, admin = build_fault_library(root), driver.Relay(root), driver.Device(root, "admin")
    admin.run("organization", "create", "team", "--relay", relay.url, "--key-home", root / "key")

    def import_role(name, role, **options):
        (root / "people.csv").write_text(f"person,repository,role\n{name},birds,{role}\n")
        return admin.run("organization", "import", root / "people.csv", **options)

    for index in itertools.count():
        name = f"person{index}"
        link = re.search(rf"{name},1,(gannet://join/\w+)", import_role(name, "reader").stdout.decode())[1]
        admin.run("sync", "--all")
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={admin.home}/", "FAULT_SYNC_ONLY=1", "FAULT_KIND=kill", f"FAULT_INDEX={index}"]
        interrupted = import_role(name, "writer", prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
        repeated = import_role(name, "writer")
        admin.run("sync", "--all")
        result = driver.Device(root, name).run("join", link, "--bare", expected=None)
        if result.returncode:
            print(f"kill at fsync {index}: expected `join` to exit 0, got {result.returncode}: {result.stderr.decode()}")
            print("the repeated import said:", repeated.stderr.decode())
            return False
        if interrupted.returncode == 0:
            require_set_up(IS_CONTROL or index > 0, "the library killed no import")
            return True


run_main(main)
