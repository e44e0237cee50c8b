# Bug: access-22
"""MB-13: widening a removed admin's cutoff over a role change applies its revocation and revokes its new grant.
The member whose role was lowered is removed, and that member's synced work leaves every directory.

--control: the removed admin changed no role.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, ann, carol = create_repository(root, relay, {"ann": "admin", "carol": "admin"})
if not IS_CONTROL:
    ann.run("member", "role", "carol", "writer")
ann.write("ann.bin", generate_bytes(1))
ann.run("commit")
alice.run("member", "remove", "ann")
sync_devices(alice, ann, carol)
carol.write("carol.bin", generate_bytes(2))
sync_devices(carol, alice)
require(alice.read("carol.bin") is not None, "carol.bin did not arrive")
result = alice.try_run("member", "remove", "ann", "--widen-cutoff")
sync_devices(alice, ann, carol, alice)
role, has_file = alice.get_role(carol), alice.read("carol.bin") is not None
report_result(
    "Carol stays a member, and carol.bin stays",
    f"role: {role}, carol.bin present: {has_file}, the command names her: {b'carol' in result.stdout + result.stderr}",
    role is not None and has_file,
)
