# Bug: saves13-2
"""A colleague edits and renames a file. Bob renames it back, and she moves it. Some program reads it, and Bob saves his first buffer over it.
Her row must stay in a current file, as with release 0.4.0.

--control: Bob gives it a third name instead.
"""

from mount_driver import *

root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("draft.csv", "id,count\n" + "".join(f"{index},{index * 7}\n" for index in range(20)))
sync_devices(alice, bob)
buffer = bob.read_file("draft.csv")
(alice.directory / "draft.csv").unlink()
alice.write_file("counts.csv", buffer + b"100,alice\n")
sync_devices(alice, bob)
name = "third.csv" if IS_CONTROL else "draft.csv"
(bob.directory / "counts.csv").rename(bob.directory / name)
sync_devices(bob, alice)
(alice.directory / name).rename(alice.directory / "final.csv")
sync_devices(alice, bob)
bob.read_file("final.csv")
bob.write_file("final.csv", buffer.replace(b"\n5,35\n", b"\n5,bob\n"))
sync_devices(bob, alice)
content = b"".join(alice.read_files().values())
actual = [row for row in ("100,alice", "5,bob") if row.encode() in content]
report_result(len(actual) == 2, "both rows", actual)
