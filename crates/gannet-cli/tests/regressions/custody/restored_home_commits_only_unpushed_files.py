# Bug: core-8
"""After a home restore, an offline `commit` records only edits, and a daemon then commits the file that no remote has.

--control leaves the restore out.
"""

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, relay.url, ["alice", "bob"])
restore_directory(alice.home, root / "backup")
bob.write("deleted.txt", b"first version")
converge([bob, alice])
(bob.directory / "deleted.txt").unlink()
bob.run("sync")
alice.write("unpushed.txt", b"only copy")
alice.run("commit")
if not IS_CONTROL:
    restore_directory(root / "backup", alice.home)

alice.write("offline.txt", b"an edit after the restore")
alice.run("commit")
require(alice.run("cat", "offline.txt").returncode == 0, "the offline edit was not committed")
daemon = Daemon(alice)
wait_until(lambda: bob.run("sync", expected=None) and "unpushed.txt" in bob.get_tree(), 60)
kill(daemon.process)
actual = sorted(bob.get_tree())
report_result("bob has ['offline.txt', 'unpushed.txt']", str(actual), actual == ["offline.txt", "unpushed.txt"])
