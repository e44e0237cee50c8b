# Bug: record9-2
# Variants: --keep-current --late-update
"""The recorded changes of an update have hashes of its rows, which a purge must erase from Bob's state.sqlite and its log.

--keep-current purges only the earlier versions. With --late-update, Bob gets the update and the purge in one sync.
--control purges nothing, and the changes must stay until Bob's save.
"""

from mount_driver import *

TABLE = b"plot,count\n" + b"".join(b"north-%d,%d\n" % (row, row * 7) for row in range(900))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
state_path = bob.directory / ".gannet/state.sqlite"


def list_changes():
    return [row[0] for row in run_sql(state_path, "SELECT changes FROM update_changes")]


alice.write_file("counts.csv", TABLE + b"nest,57.8123\n")
sync_devices(alice, bob)
bob.read_file("counts.csv")
alice.write_file("counts.csv", TABLE)
sync_devices(alice)
is_late, recorded = "--late-update" in sys.argv, []
if not is_late:
    sync_devices(bob)
    recorded = list_changes()
    require_condition(len(recorded) == 1, "the update's changes were not recorded")
if IS_CONTROL:
    bob.write_file("counts.csv", bob.read_file("counts.csv").replace(b"north-3,21", b"north-3,22"))
else:
    alice.run_command("purge", "counts.csv", *(["--keep-current"] if len(sys.argv) > 1 else []))
sync_devices(alice, bob)
stored = b"".join(path.read_bytes() for path in state_path.parent.glob("state.sqlite*"))
actual = (list_changes(), [changes[33:] in stored for changes in recorded if not IS_CONTROL])
report_result(not actual[0] and not any(actual[1]), "no recorded changes, also in free pages", actual)
