# Bug: merge3-13
"""Bob edits a CSV file that Alice deleted. `conflicts` suggests `resolve --merge`, which panics.

--control: he runs `resolve` without `--merge`.
"""

from survey import *

BASE = b"tag,egg_count\nA,1\n"


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write("nests.csv", BASE))
    (alice.directory / "nests.csv").unlink()
    bob.write("nests.csv", BASE + b"B,2\n")
    sync_devices(alice, bob)
    require(list_conflicts(bob), "expected a conflict with the deletion")
    result = bob.run("resolve", "nests.csv", *([] if IS_CONTROL else ["--merge"]), expected=None)
    print("expected: a resolution or an error message\ngot:", format_output(result)[:200])
    return b"panicked" not in result.stderr


run_main(main)
