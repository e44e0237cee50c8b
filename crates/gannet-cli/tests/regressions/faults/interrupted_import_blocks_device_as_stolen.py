# Bug: power6-4
# Requires: cc
"""An import that ends one role is killed and repeated. Importing that role again then grants the device nothing (OR-1, OR-5).

docs/organizations.md says that `none` with a repository is undone by importing the role again.
The script kills the import at each of its fsyncs in turn, each time for another person. With --control, it is not killed.
"""

import itertools

from power_disk import IS_CONTROL, build_fault_library, driver, require_set_up, run_main, set_up


def main():
    root = set_up()
    library_path, relay, admin = build_fault_library(root), driver.Relay(root), driver.Device(root, "admin")
    admin.run("organization", "create", "team", "--relay", relay.url, "--key-home", root / "key")

    def import_row(row, **options):
        (root / "people.csv").write_text(f"person,key,repository,role\n{row}\n")
        return admin.run("organization", "import", root / "people.csv", **options)

    def list_writers(repository):
        members = admin.get_json("--repository", repository, "member", "list")["members"]
        return [member["name"] for member in members if member["role"] == "writer"]

    for index in itertools.count():
        name = f"person{index}"
        key = driver.Device(root, name).key
        import_row(f"{name},{key},birds;seals,writer")
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={admin.home}/", "FAULT_SYNC_ONLY=1", "FAULT_KIND=kill", f"FAULT_INDEX={index}"]
        interrupted = import_row(f"{name},,seals,none", prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
        import_row(f"{name},,seals,none")
        require_set_up(name not in list_writers("seals"), f"{name} is still a writer of seals after the repeated import")
        result = import_row(f"{name},{key},seals;whales,writer", expected=None)
        repositories = [repository for repository in ("birds", "seals", "whales") if name in list_writers(repository)]
        if len(repositories) != 3:
            print(f"kill at fsync {index}: expected {name} in birds, seals and whales, got {repositories}")
            print(f"the last import exited {result.returncode}: {result.stderr.decode()}")
            return False
        if interrupted.returncode == 0:
            require_set_up(IS_CONTROL or index > 0, "the library killed no import")
            return True


run_main(main)
