# Bug: access-13
"""MB-4: after a removal has decided a twice-used invitation, `invite revoke` makes it contested again.
The chosen device cannot commit, the removed device's file returns, and the advised removal is refused.

--control: no `invite revoke`.
"""

from membership import *

root = set_up()
alice, carol, removed, chosen = create_contest(root, Relay(root))
alice.run("member", "remove", removed.key)
sync_devices(alice, carol, chosen)
if not IS_CONTROL:
    alice.try_run("invite", "revoke", alice.get_json("invite", "list")["invitations"][0]["id"])
removal = alice.try_run("member", "remove", removed.key).stderr.decode().partition("\n")[0]
sync_devices(alice, carol, chosen)
chosen.write("later.bin", generate_bytes(3))
commit = chosen.try_run("commit")
report_result(
    "the chosen device commits",
    f"commit exits {commit.returncode}: {commit.stderr.decode().strip()[:110]!r}; repeated removal: {removal!r}; "
    f"files: {sorted(alice.get_tree())}",
    commit.returncode == 0,
)
