# Bug: record10-2
# Variants: --directory --shapefile --merged --renamed-before --trash --daemon
"""OF-8: Bob deletes a file whose update nothing has read. The update must stay, and a second deletion must remove it.

--directory deletes the file's directory. --shapefile uses a set, and --merged an update that is a merge.
--renamed-before commits a rename first, and --daemon lets a daemon commit and return the file.
With --trash the file moves out of the working directory, and with --control it is read first.
Those two delete it at once.
"""

from mount_driver import *

variant = next(iter(sys.argv[1:]), "")
TABLE = b"plot,count\n" + b"".join(b"north-%d,%d\n" % (row, row * 7) for row in range(20))
names = ["roads.dbf", "roads.shp", "roads.shx"] if variant == "--shapefile" else ["counts.csv"]
paths = [f"site/{name}" for name in names]
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for path in paths:
    alice.write_file(path, TABLE)
sync_devices(alice, bob)
bob.read_files()
if variant == "--merged":
    bob.write_file(paths[0], TABLE + b"tide,1\n")
for path in paths:
    alice.write_file(path, TABLE + b"colony,9001\n")
sync_devices(alice, bob)
if variant == "--renamed-before":
    (bob.directory / paths[0]).rename(bob.directory / "may.csv")
    paths = ["may.csv"]
    sync_devices(bob)
elif IS_CONTROL:
    bob.read_files()

if variant == "--daemon":
    bob.start_daemon()
    require_condition(wait_until(lambda: bob.count_events("complete"), 20), "the daemon printed no `complete` within 20 s")
results = []
for _ in range(2):
    for path in set(paths) & set(bob.list_files()):
        if variant == "--trash":
            (bob.directory / path).rename(root / "trashed.csv")
        elif variant == "--directory":
            shutil.rmtree(bob.directory / "site")
        else:
            (bob.directory / path).unlink()
    if variant == "--daemon" and not results and not wait_until((bob.directory / paths[0]).exists, 20):
        report_result(False, "the daemon returns the file", bob.list_files())
    sync_devices(bob, alice)
    update_count = sum(b"colony,9001" in content for content in alice.read_files().values())
    results.append((update_count, len(set(paths) & set(bob.list_files()))))
notices = [notice["kind"] for notice in bob.get_json("status", expected=None)["notices"]]
is_kept = variant not in ("--control", "--trash")
expected = [(len(paths) * is_kept,) * 2, (0, 0)], ["deleted_updates_kept"] * is_kept
report_result((results, notices) == expected, f"Alice's and Bob's file counts, and the notices {expected}", (results, notices))
