# Bug: daemon2-7
"""ST-9: the daemon prints `complete` although a colleague's file is not checked out, because its content key has not arrived.

Bob adds Carol while Alice, offline, removes Dana and saves a file under the new key. Alice's work arrives in a bundle.
--control lets Alice sync, which shares the key.
"""

from network_driver import *

root = set_up()
url, (alice, bob, dana) = create_team(root, Relay(root).url, ["alice", "bob", "dana"])
carol = Device(root, "carol")
alice.run("member", "role", bob.key, "admin")
alice.run("sync")
bob.run("sync")
bob.run("member", "add", carol.key)
bob.run("sync")
carol.run("clone", url, carol.directory)
alice.run("member", "remove", dana.key)
alice.write_file("notes.txt", b"3 nests\n")
alice.run("commit")
alice.run("bundle", "create", root / "alice.bundle")
carol.run("bundle", "apply", root / "alice.bundle", expected=(0, 3))
if IS_CONTROL:
    alice.run("sync")
    alice.run("sync")
daemon = Daemon(carol)
require(wait_until(lambda: daemon.list_event_times("complete") or daemon.list_event_times("stalled"), 45), "no final event in 45 s")
has_completed, content = bool(daemon.list_event_times("complete")), carol.read_file("notes.txt")
report_result(
    "`stalled`, or `complete` with notes.txt",
    f"complete: {has_completed}, notes.txt: {content}, status: {carol.get_verdict()}",
    not has_completed or content is not None,
)
