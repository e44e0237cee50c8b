# Bug: files3-12
# Variants: --file --in-place --rename-first --rename-twice
"""OF-8, OF-9: a stale save of a renamed file leaves the colleague's row in a file, and an ordinary edit causes no conflict.

--file renames the file instead of its directory. --in-place saves without a rename, and changes the directory and the name.
--rename-first commits the rename before the save, and --rename-twice two of them. --control edits the update.
"""

from mount_driver import *

ROWS = "".join(f"plot {index}: {index * 7} nests\n" for index in range(50))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file("site/counts.txt", ROWS)
sync_devices(alice, bob)
path = bob.directory / "site/counts.txt"
buffer = path.read_bytes()
alice.write_file("site/counts.txt", ROWS + "north cliff\n")
sync_devices(alice, bob)
if IS_CONTROL:
    buffer = path.read_bytes()
names = ["first.txt", "second.txt"][: ("--rename-first" in sys.argv) + 2 * ("--rename-twice" in sys.argv)]
for name in names:
    path = path.rename(path.with_name(name))
    sync_devices(bob)
(pathlib.Path.write_bytes if "--in-place" in sys.argv else save_by_rename)(path, buffer + b"tide table\n")
if "--file" in sys.argv or "--in-place" in sys.argv:
    path.rename(bob.directory / ("site/may.txt" if "--file" in sys.argv else "may.log"))
elif not names:
    path.parent.rename(bob.directory / "site-4")
sync_devices(bob, alice, bob)
expected = ([1, 1], 1, 0) if IS_CONTROL else ([1, 1], 2, 1)
actual = []
for device in (alice, bob):
    contents = device.read_files().values()
    counts = [sum(text in content for content in contents) for text in (b"north cliff", b"tide table")]
    actual.append((counts, len(contents), len(device.list_conflicts())))
report_result(actual == [expected] * 2, f"row counts, file count and conflict count {expected}", actual)
