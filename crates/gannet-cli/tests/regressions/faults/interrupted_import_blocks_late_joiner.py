# Bug: grants8-5
# Requires: cc
"""An import lowers an invitation to two repositories whose use has not arrived, and is killed. Another admin reconciles, and the import is repeated (OR-4).

The device that joined must then get further repositories. The script kills the import at each of its fsyncs in turn, each time
for another person. With --control, it is not killed.
"""

import itertools
import re

from power_disk import IS_CONTROL, build_fault_library, driver, require_set_up, run_main, set_up


def main():
    root = set_up()
    library_path, relay = build_fault_library(root), driver.Relay(root)
    admin, second_admin = driver.Device(root, "admin"), driver.Device(root, "second_admin")
    admin.run("organization", "create", "team", "--relay", relay.url, "--key-home", root / "key")

    def import_row(row, **options):
        return admin.run("organization", "import", "-", stdin=f"person,repository,role\n{row}\n".encode(), **options)

    def sync_devices(*devices):
        for device in devices:
            device.run("sync", "--all", expected=None)

    import_row("first,birds;seals;whales,reader")
    output = admin.run("invite", "create", "organization:team", "--role", "admin").stdout.decode()
    sync_devices(admin)
    second_admin.run("join", re.search(r"gannet://join/\w+", output)[0], "--bare")
    sync_devices(admin)
    admin.run("organization", "reconcile")
    sync_devices(admin)
    second_admin.run("discover")
    for index in itertools.count():
        name = f"person{index}"
        link = re.search(rf"{name},1,(gannet://join/\w+)", import_row(f"{name},birds;seals,writer").stdout.decode())[1]
        sync_devices(admin)
        device = driver.Device(root, name)
        device.run("join", link, "--bare")
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={admin.home}/", "FAULT_SYNC_ONLY=1", "FAULT_KIND=kill", f"FAULT_INDEX={index}"]
        interrupted = import_row(f"{name},birds;seals,reader", prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
        sync_devices(admin, second_admin)
        second_admin.run("organization", "reconcile", expected=None)
        sync_devices(second_admin, admin)
        import_row(f"{name},birds;seals,reader")
        sync_devices(admin, second_admin, admin)
        result = import_row(f"{name},birds;seals;whales,reader")
        for repository in ("birds", "seals", "whales"):
            members = admin.get_json("--repository", repository, "member", "list")["members"]
            roles = [member["role"] for member in members if member["key"][:64] == device.key[:64]]
            if roles != ["reader"]:
                print(f"kill at fsync {index}: expected the role reader in {repository}, got {roles}: {result.stderr.decode()[-400:]}")
                return False
        if interrupted.returncode == 0:
            require_set_up(IS_CONTROL or index > 0, "the library killed no import")
            return True


run_main(main)
