# Bug: access-27
"""OR-5, HI-2: an admin whose home was restored repeats an import. The new entry hides the invitation that the person used,
so `organization remove` prints "Bob loses birds" and leaves the device a member.

--control: the home is not restored.
"""

from membership import *

root = set_up()
relay = Relay(root)
alice, bob = create_organization(root, relay), Device(root, "bob")
alice.import_rows(["Carol,,,,birds,writer"])
sync_devices(alice)
restore_directory(alice.home, root / "backup")
links = alice.import_rows(["Bob,,,,birds,writer"])
sync_devices(alice)
bob.join_invitation(links["Bob"], "birds")
if not IS_CONTROL:
    restore_directory(root / "backup", alice.home)
alice.import_rows(["Zoe,,,,birds,reader"])
alice.import_rows(["Bob,,,,birds,writer"])
sync_devices(alice, alice)
result = alice.run("organization", "remove", "Bob")
sync_devices(alice)
role = alice.get_role(bob, "birds")
report_result(
    "Bob's device is removed", f"role: {role}; output: {(result.stdout + result.stderr).decode().splitlines()[0]!r}", role is None
)
