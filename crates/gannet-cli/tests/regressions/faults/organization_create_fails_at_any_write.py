# Bug: limits-13
# Requires: cc
"""LM-1: after `organization create` fails at any write, the same command succeeds, or the organization exists with both keys.

The script fills the disk from each write in turn, each time for another device. With --control, no write fails.
"""

import itertools

from power_disk import IS_CONTROL, build_fault_library, driver, require_set_up, run_main, set_up


def main():
    root = set_up()
    library_path, relay = build_fault_library(root), driver.Relay(root)
    for index in itertools.count():
        admin = driver.Device(root, f"admin{index}")
        admin.run("id")
        arguments = ["organization", "create", "survey", "--relay", relay.url, "--key-home", admin.root / "key"]
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={admin.root}/", "FAULT_KIND=enospc", f"FAULT_INDEX={index}"]
        first = admin.run(*arguments, prefix=[] if IS_CONTROL else ["env", *fault], expected=None)
        if not admin.get_json("repositories")["repositories"]:
            admin.run(*arguments, expected=None)
        rotation = admin.run(
            "organization",
            "rotate",
            "--succession-key",
            admin.root / "key.succession.key",
            "--key-home",
            admin.root / "key-2",
            expected=None,
        )
        if rotation.returncode != 0 or not (admin.root / "key/device.key").exists():
            print(f"failure at write {index}: expected an organization with both keys, got {first.stderr!r} and {rotation.stderr!r}")
            return False
        if first.returncode == 0:
            require_set_up(IS_CONTROL or index > 0, "the library failed no write")
            print(f"{index} writes failed in turn")
            return True


run_main(main)
