# Bug: access4-5
# Variants: --twice --reader --late-reader --regranted --group --removed --revoked
"""OR-4, OR-6: a join with a link whose first repository an import ended counts, and leaves no open link in that repository.

Bob joins and syncs a file. Alice, who has not synced, ends the first repository of his link, and raises his role in the last.
--twice: the new link loses its first repository too. --reader: she lowers the role.
--late-reader: Bob pushes the file only after the relay holds that lower role, which excludes it.
--regranted: she later gives the first repository back. --group: only rows of his group change, so no new link is created.
--removed: she then removes Bob. --revoked: she has revoked the link in its first repository. Both leave him out.
--control: Alice syncs before the import.
"""

from membership import *

root = set_up()
alice, bob = create_organization(root, Relay(root)), Device(root, "bob")
subject = ",,,crew" if "--group" in sys.argv else "Bob,,,"
link = alice.import_rows([f"{subject},birds;otters;seals,writer", *(["Bob,,,crew,,"] if "--group" in sys.argv else [])])["Bob"]
sync_devices(alice)
repositories = sorted((item["repository_id"], item["name"]) for item in alice.get_json("repositories")["repositories"])
first, second, last = (name for _, name in repositories if name in ("birds", "otters", "seals"))


def list_open_invitations(name):
    return [item["id"] for item in alice.get_json("--repository", name, "invite", "list")["invitations"] if item["state"] == "open"]


bob.join_invitation(link, last)
bob.write("survey.txt", b"written before the import")
is_late = "--late-reader" in sys.argv and not IS_CONTROL
sync_devices(*[bob] * (not is_late), *[alice] * IS_CONTROL)
is_revoked = "--revoked" in sys.argv and not IS_CONTROL
if is_revoked:
    alice.run("--repository", first, "invite", "revoke", *list_open_invitations(first))
role = "reader" if {"--reader", "--late-reader"} & set(sys.argv) else "admin"
alice.import_rows([f"{subject},{first},none", f"{subject},{last},{role}"])
if "--twice" in sys.argv:
    alice.import_rows([f"Bob,,,,{second},none"])
if "--removed" in sys.argv:
    alice.run("organization", "remove", "Bob")
sync_devices(alice, *[bob] * is_late, alice)
alice.run("organization", "reconcile")
if "--regranted" in sys.argv:
    alice.import_rows([f"Bob,,,,{first},writer"])
sync_devices(alice, alice)
is_member = not is_revoked and "--removed" not in sys.argv
expected = (
    "writer" if "--regranted" in sys.argv else None,
    role if is_member else None,
    IS_CONTROL or (is_member and not is_late),
    int(is_revoked),
)
actual = (
    alice.get_role(bob, first),
    alice.get_role(bob, last),
    alice.try_run("--repository", last, "cat", "survey.txt").returncode == 0,
    len(list_open_invitations(last)),
)
report_result(f"Bob's first and last role, his file, and the number of open links: {expected}", actual, actual == expected)
