# Bug: files-17
"""ST-9: the daemon prints `complete` at its start although nothing of an open binary log is committed.

A script that ends the call on that event sends none of the log. --control writes a text log.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
record = b"1,2,3\n" if IS_CONTROL else b"\x00\x01\x02\x03"
spawn_process(
    [sys.executable, "-c", f"import time\nlog = open('gnss.ubx', 'ab', 0)\nfor _ in range(900): log.write({record}); time.sleep(0.1)"],
    cwd=alice.directory,
)
time.sleep(8)
alice.start_daemon()
require_condition(wait_until(lambda: alice.count_events("complete"), 60), "the daemon printed no complete event within 60 s")
kill_process(alice.daemon)
bob.run_command("sync")
report_result(bool(bob.read_file("gnss.ubx")), "the relay holds a prefix of gnss.ubx at `complete`", f"Bob has {bob.list_files()}")
