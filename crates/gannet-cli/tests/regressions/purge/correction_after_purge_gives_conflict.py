# Bug: record9-3
# Variants: --stale
"""OF-9: after an approved `purge --keep-current`, correcting a received CSV row gives a conflict, although the users take turns.

Bob's save still starts with the purged version, which is compared only by its prefix once it is erased. `--control` purges nothing.
With `--stale` he extends the purged version without the received rows, and none of them may be lost.
"""

from file_driver import *

TABLE = "id,site,count,note\n" + "".join(f"r{index},s{index * 7},{index},x\n" for index in range(400))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("counts.csv", TABLE)
sync_devices(alice, bob)
bob.read_file("counts.csv")
alice.write_file("counts.csv", TABLE + "a1,north,928,-\na2,west,75,-\n")
sync_devices(alice, bob)
if not IS_CONTROL:
    alice.run_command("purge", "counts.csv", "--keep-current")
    sync_devices(alice, bob)
    bob.run_command("release", "approve", "--all")
    sync_devices(bob, alice)

if "--stale" in sys.argv:
    bob.write_file("counts.csv", TABLE + "b1,south,3,new\n")
    sync_devices(bob, alice, bob)
    contents = b"".join(alice.read_files().values())
    missing_rows = [row for row in (b"a1,north", b"a2,west", b"b1,south") if row not in contents]
    report_result(not missing_rows, "every row is in Alice's files", f"missing rows: {missing_rows}")

expected = bob.read_file("counts.csv").replace(b"a2,west,75,-", b"a2,west,75,checked")
bob.write_file("counts.csv", expected)
sync_devices(bob, alice, bob)
actual = alice.read_file("counts.csv")
report_result(
    actual == expected and not alice.list_conflicts(),
    f"{expected[len(TABLE) :].decode().split()}, and no conflict",
    f"{actual[len(TABLE) :].decode().split()}, status {alice.get_status()}",
)
