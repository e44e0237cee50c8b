# Bug: core2-10
"""HI-4: after one flipped bit in the home's record of member notices, `status` fails and advises `verify --repair`, which finds nothing.

--control leaves out the flipped bit.
"""

from damage_driver import IS_CONTROL, Device, Relay, create_team, flip_bit, report_result, require, set_up

root = set_up()
_, (ann, bob) = create_team(root, Relay(root).url, ["ann", "bob"])
bob.run("member", "add", Device(root, "carol").key)
bob.run("sync")
ann.run("sync")
ann.run("member", "list")
paths = list(ann.home.rglob("*.member-notices"))
require(paths, "Ann's home has no member-notices file")
if not IS_CONTROL:
    flip_bit(paths[0], 0)
commands = (["verify", "--repair"], ["sync"], ["status"], ["member", "list"])
results = [ann.run(*arguments, expected=None) for arguments in commands]
exit_codes = [result.returncode for result in results]
report_result(
    "sync, status and member list exit 0 after the repair",
    f"{commands} exit {exit_codes}: {[result.stderr for result in results]}",
    not any(exit_codes[1:]),
)
