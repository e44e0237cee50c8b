# Bug: power-10
# Requires: cc mkfs.ext4
"""A purge that is killed after its erasure and before it stores its progress stays `incomplete_purge` (PU-8, ST-1).

Neither syncs, the advised second purge nor a repair end the report. With --control, the purge is not killed.
"""

import random

from power_disk import IS_CONTROL, build_fault_library, compare_values, driver, run_main, set_up


def purge_file(root, name, relay_url, prefix):
    """Creates a repository with one file and purges that file. Returns the admin and the purge's arguments."""
    admin, recovery = driver.Device(root, name), driver.Device(root, f"{name}-recovery")
    admin.run("init", admin.directory, "--relay", relay_url, "--recovery-key", recovery.key)
    admin.write("secret.bin", random.Random(1).randbytes(50_000))
    admin.run("sync")
    arguments = ["purge", "secret.bin", "--recovery-home", recovery.home]
    print(f"{name}: purge exited", admin.run(*arguments, prefix=prefix, expected=None).returncode)
    return admin, arguments


def main():
    root = set_up()
    relay, log_path = driver.Relay(root), root / "calls.log"
    prefix = ["env", f"LD_PRELOAD={build_fault_library(root)}", "FAULT_PATH=.tmp", "FAULT_SYNC_ONLY=1"]
    purge_file(root, "calibration", relay.url, [*prefix, f"FAULT_LOG={log_path}"])
    last_index = len(log_path.read_text().splitlines()) - 1
    admin, arguments = purge_file(root, "admin", relay.url, [] if IS_CONTROL else [*prefix, "FAULT_KIND=kill", f"FAULT_INDEX={last_index}"])
    for command in [["sync"], arguments, ["verify", "--repair"], ["sync"], ["sync"]]:
        admin.run(*command, expected=None)
    status = admin.get_json("status")
    return compare_values("verdict and problems", ("safe", []), (status["verdict"], [problem["kind"] for problem in status["problems"]]))


run_main(main)
