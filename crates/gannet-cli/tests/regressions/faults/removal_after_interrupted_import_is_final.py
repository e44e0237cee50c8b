# Bug: power6-4
# Requires: cc
"""An import that ends one role is killed, and the admin then runs `member remove` on that device. No later import grants it again.

The script kills the import at each of its fsyncs in turn. With --control, it runs only `member remove`.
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

    for index in itertools.count():
        name = f"person{index}"
        key = driver.Device(root, name).key
        import_row(f"{name},{key},birds;seals,writer")
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={admin.home}/", "FAULT_SYNC_ONLY=1", "FAULT_KIND=kill", f"FAULT_INDEX={index}"]
        if not IS_CONTROL:
            import_row(f"{name},,seals,none", prefix=["env", *fault], expected=None)
        # The removal fails once the import has stored its own revocation.
        if admin.run("--repository", "seals", "member", "remove", key, expected=None).returncode:
            require_set_up(index > 0, "no import was killed before its revocation")
            return True
        import_row(f"{name},{key},seals;whales,writer", expected=None)
        if name in [member["name"] for member in admin.get_json("--repository", "whales", "member", "list")["members"]]:
            print(f"kill at fsync {index}: expected no grant for {name}, got one in whales")
            return False
        if IS_CONTROL:
            return True


run_main(main)
