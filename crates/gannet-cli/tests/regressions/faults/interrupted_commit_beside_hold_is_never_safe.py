# Bug: hold13-1
# Variants: --overridden
# Requires: cc
"""A commit is killed before its operation, and the file is then deleted. While the device has a hold rule for another directory,
`sync` exits with 0 and `status` stays pending for good.

With --overridden a later rule has ended every hold. With --control there is no rule.
"""

import os
import sys

from power_disk import IS_CONTROL, build_fault_library, compare_values, driver, require_set_up, run_main


def main():
    root = driver.set_up()
    _, (alice, _) = driver.create_team(root, driver.Relay(root).url, ["alice", "bob"])
    if not IS_CONTROL:
        alice.run("priority", "video", "hold")
    alice.write("photos/nest.bin", os.urandom(300_000))
    variables = [f"LD_PRELOAD={build_fault_library(root)}", "FAULT_PATH=history.log", "FAULT_KIND=kill", "FAULT_INDEX=0"]
    require_set_up(alice.run("commit", expected=None, prefix=["env", *variables]).returncode < 0, "the commit was not killed")
    (alice.directory / "photos/nest.bin").unlink()
    if "--overridden" in sys.argv:
        alice.run("priority", "*", "normal")
    for _ in range(2):
        alice.run("sync")
    return compare_values("verdict", "safe", alice.get_json("status")["verdict"])


run_main(main)
