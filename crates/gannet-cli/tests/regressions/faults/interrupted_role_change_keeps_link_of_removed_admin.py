# Bug: grants8-2
# Requires: cc
"""An import that changes an open invitation's role is killed, an admin is removed, and the import is repeated (OR-7, MB-11).

The link that the removed admin knows must admit nobody. The script kills the import at each of its fsyncs in turn, each time
for another person and admin. With --control, it is not killed.
"""

import itertools
import re

from power_disk import IS_CONTROL, build_fault_library, driver, require_set_up, run_main, set_up


def main():
    root = set_up()
    library_path, relay, admin = build_fault_library(root), driver.Relay(root), driver.Device(root, "admin")
    admin.run("organization", "create", "team", "--relay", relay.url, "--key-home", root / "key")

    def import_role(name, role, **options):
        return admin.run("organization", "import", "-", stdin=f"person,repository,role\n{name},birds,{role}\n".encode(), **options)

    for index in itertools.count():
        name, former_admin = f"person{index}", driver.Device(root, f"admin{index}")
        link = re.search(rf"{name},1,(gannet://join/\w+)", import_role(name, "reader").stdout.decode())[1]
        admin.run("--repository", "organization:team", "member", "add", former_admin.key, "--role", "admin")
        admin.run("organization", "reconcile")
        admin.run("sync", "--all")
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={admin.home}/", "FAULT_SYNC_ONLY=1", "FAULT_KIND=kill", f"FAULT_INDEX={index}"]
        interrupted = import_role(name, "writer", prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
        admin.run("member", "remove", former_admin.key, "--all")
        admin.run("sync", "--all")
        import_role(name, "writer")
        admin.run("sync", "--all")
        if driver.Device(root, name).run("join", link, "--bare", expected=None).returncode == 0:
            print(f"kill at fsync {index}: expected `join` to fail with the link that the removed admin knows, got status 0")
            return False
        if interrupted.returncode == 0:
            require_set_up(IS_CONTROL or index > 0, "the library killed no import")
            return True


run_main(main)
