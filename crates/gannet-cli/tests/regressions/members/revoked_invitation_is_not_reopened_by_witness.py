# Bug: access2-9
"""MB-3: a member's receipt of a timely use does not undo `invite revoke`, only an automatic revocation.

--control: Alice has the use when she revokes the invitation.
"""

from membership import *

root = set_up()
_, _, alice, carol = create_repository(root, Relay(root), {"carol": "writer"})
link, bob = get_link(alice.get_json("invite", "create", "--name", "Bob")), Device(root, "bob")
sync_devices(alice)
bob.join_invitation(link, "birds")
sync_devices(carol, *([alice] if IS_CONTROL else []))
alice.run("invite", "revoke", alice.get_json("invite", "list")["invitations"][0]["id"])
sync_devices(*[alice, carol] * 3)
expected, role = "writer" if IS_CONTROL else None, alice.get_role(bob)
report_result(f"Bob's role: {expected}", role, role == expected)
