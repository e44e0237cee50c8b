# Bug: access6-4
"""PU-4: `retention set --versions 2` releases an offline edit that was current until the latest `resolve`, and keeps older versions.

--control: Alice makes one concurrent edit instead of four.
"""

from membership import *

root = set_up()
_, _, alice, bob = create_repository(root, Relay(root), {"bob": "writer"})
alice.write("survey.bin", generate_bytes(0))
sync_devices(alice, bob)
first_operation = get_head(alice, "survey.bin")
for seed in range(1, 2 if IS_CONTROL else 5):
    alice.write("survey.bin", generate_bytes(seed))
    sync_devices(alice)
bob.write("survey.bin", generate_bytes(5))
bob.run("commit")
operation = get_head(bob, "survey.bin")
sync_devices(bob, alice)
alice.run("resolve", "survey.bin")
alice.run("retention", "set", "--versions", "2")
alice.run("release", "approve", "--all")
actual = [alice.try_run("cat", "survey.bin", "--at", identifier).returncode for identifier in (operation, first_operation)]
report_result("the exit status of `cat` for Bob's version and for the first one: [0, 1]", actual, actual == [0, 1])
