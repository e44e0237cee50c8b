# Bug: core-8
# Variants: --offline-sync
"""A daemon on a restored home commits colleagues' unedited files as its own before its first sync ends.

Files that the colleague has deleted return on every device, and each edited one becomes a conflict. With
--offline-sync, one `sync` while the relay is down replaces the daemon. --control leaves the restore out.
"""

from damage_driver import *

root = set_up()
relay = Relay(root)
_, (alice, bob) = create_team(root, replace_port(relay.url, start_delay_proxy(relay.port, 0.1)), ["alice", "bob"])
restore_directory(alice.home, root / "backup")
for name in ("edited.txt", "deleted.txt", "unchanged.txt"):
    bob.write(name, b"first version of " + name.encode())
converge([bob, alice])
bob.write("edited.txt", b"second version")
(bob.directory / "deleted.txt").unlink()
bob.run("sync")
if not IS_CONTROL:
    restore_directory(root / "backup", alice.home)

if "--offline-sync" in sys.argv:
    relay.stop()
    alice.run("sync", "--timeout", 2, expected=(3,))
    relay.start()
else:
    daemon = Daemon(alice)
    require(wait_until(lambda: "complete" in daemon.events, 30), "the daemon did not complete its first sync")
    time.sleep(3)
    kill(daemon.process)
converge([alice, bob])
report_result(
    "bob has ['edited.txt', 'unchanged.txt'], since alice edited nothing",
    f"{sorted(bob.get_tree())}, status {get_verdict(bob)}",
    sorted(bob.get_tree()) == ["edited.txt", "unchanged.txt"],
)
