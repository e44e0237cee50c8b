# Bug: access-32
"""OF-9, MB-12: a demoted or re-added device commits its excluded versions again although a colleague has since edited or deleted them.
Users who took turns get conflicts, and a deleted file returns.

--control: the admin syncs before the role change.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "admin", "carol": "writer"})
bob.write("notes.txt", b"draft\n")
bob.write("obsolete.txt", b"obsolete\n")
sync_devices(bob, carol)
carol.write("notes.txt", b"draft\nreviewed\n")
(carol.directory / "obsolete.txt").unlink()
sync_devices(carol)
if IS_CONTROL:
    sync_devices(alice)
alice.run("member", "role", "bob", "writer")
sync_devices(*[alice, carol, bob] * 3)
paths = sorted(carol.get_tree())
report_result(
    "Carol has only notes.txt, and Bob has her version",
    f"Carol: {paths}, Bob's notes.txt: {bob.read('notes.txt')}",
    paths == ["notes.txt"] and bob.read("notes.txt") == b"draft\nreviewed\n",
)
