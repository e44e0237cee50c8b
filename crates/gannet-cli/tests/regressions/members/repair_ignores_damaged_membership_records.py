# Bug: core2-10
"""HI-4: `verify` does not read the home's records of invitations, removals and discoveries, and the repair leaves a damaged one.

--control writes no damaged file.
"""

from damage_driver import IS_CONTROL, Relay, create_team, report_result, set_up

EXTENSIONS = [
    "member-notices",
    "asked-position",
    "redemption-receipts",
    "checked-origins",
    "joining",
    "uncertain-invitations",
]

root = set_up()
_, (ann, bob) = create_team(root, Relay(root).url, ["ann", "bob"])
ann.run("invite", "create")
ann.run("retention", "set", "--days", "90")
settings_path = next(ann.home.rglob("*.releases"))
failures = []
for extension in EXTENSIONS:
    path = settings_path.with_suffix(f".{extension}")
    if not IS_CONTROL:
        path.write_bytes(b"z")
    commands = (["verify"], ["verify", "--repair"], ["verify"], ["sync"], ["status"], ["whereis"])
    exit_codes = [ann.run(*arguments, expected=None).returncode for arguments in commands]
    if exit_codes != [int(not IS_CONTROL), 0, 0, 0, 0, 0]:
        failures.append((extension, exit_codes))
uncertain_path = settings_path.with_suffix(".uncertain-invitations")
if not IS_CONTROL and not (uncertain_path.exists() and uncertain_path.read_bytes().count(b'"') == 2):
    failures.append("the open invitation is not exempt from the revocation at its expiry")
report_result("`verify` finds each damaged file, and all commands exit 0 after the repair", failures, not failures)
