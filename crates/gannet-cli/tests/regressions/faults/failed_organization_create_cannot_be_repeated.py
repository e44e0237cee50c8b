# Bug: limits-13
# Requires: cc
"""LM-1: `organization create` that fails on a full disk leaves its succession key file, which the repeated command refuses.

The script fails the writes of the new repository. With --control, none fails.
"""

from power_disk import IS_CONTROL, build_fault_library, compare_values, driver, run_main, set_up


def main():
    root = set_up()
    library_path = build_fault_library(root)
    relay, admin = driver.Relay(root), driver.Device(root, "admin")
    arguments = ["organization", "create", "survey", "--relay", relay.url, "--key-home", root / "key"]
    if not IS_CONTROL:
        fault = [f"LD_PRELOAD={library_path}", f"FAULT_PATH={admin.home}/", "FAULT_KIND=enospc", "FAULT_INDEX=0"]
        admin.run(*arguments, prefix=["env", *fault], expected=(1,))
    result = admin.run(*arguments, expected=None)
    print(result.stderr.decode())
    return compare_values("exit status of `organization create`", 0, result.returncode)


run_main(main)
