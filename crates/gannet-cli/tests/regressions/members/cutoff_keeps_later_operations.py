# Bug: access-29
"""MB-13: `--cutoff OPERATION` keeps a thief's operation that `log` shows after OPERATION, if this device received it first.

--control: the two operations arrive in the order of `log`.
"""

from membership import *

root = set_up()
relay = Relay(root)
url, recovery_home, alice, bob, carol = create_repository(root, relay, {"bob": "writer", "carol": "writer"})
bob.write("notes.txt", b"original")
sync_devices(bob, carol, alice)
carol.write("counts.txt", b"committed offline before the theft")
carol.run("commit")
for index in range(2):
    alice.write("readme.txt", b"%d" % index)
    sync_devices(alice, bob)
bob.write("notes.txt", b"overwritten")
sync_devices(*((carol, alice, bob) if IS_CONTROL else (bob, alice, carol)), alice)
cutoff, theft = get_head(alice, "counts.txt"), get_head(alice, "notes.txt")
operations = [item["id"] for item in alice.get_json("log")["operations"]]
require(operations.index(theft) < operations.index(cutoff), "`log` does not show the overwrite as newer than the cutoff")
result = alice.try_run("member", "remove", "bob", "--cutoff", cutoff)
sync_devices(alice)
report_result(
    "notes.txt is b'original', or the cutoff is refused",
    f"exit status {result.returncode}, notes.txt: {alice.read('notes.txt')}",
    result.returncode != 0 or alice.read("notes.txt") == b"original",
)
