# Bug: input6-11
"""A reader grants one key 800 times and revokes 400 of those grants. Each member's next commit takes cubic time."""

from recorded_team import *

CPU_LIMIT_S = 4

root, alice, bob = create_recorded_team()
path = get_bundle_path("base" if IS_CONTROL else "repeated_grants")
require(path.exists(), f"{path} does not exist")
prefix = ("prlimit", f"--cpu={CPU_LIMIT_S}")
statuses = [alice.run("bundle", "apply", path, expected=None, prefix=prefix).returncode]
alice.write("notes.txt", b"notes")
statuses.append(alice.run("commit", expected=None, prefix=prefix).returncode)
report_result(
    f"bundle apply and commit each end within {CPU_LIMIT_S} s of CPU time",
    f"statuses {statuses}",
    statuses[0] >= 0 and statuses[1] == 0,
)
