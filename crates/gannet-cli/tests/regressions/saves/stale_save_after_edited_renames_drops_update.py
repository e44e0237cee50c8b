# Bug: limits-2
# Variants: --fetched-later --rotated --rotated-and-fetched-later --other-extension --gzip
"""OF-8: one commit corrects a cell, appends a row and renames each of 20 tables with one header. Stale saves must keep those updates.

With --fetched-later, a later checkout writes the new names. With --rotated, that commit also gives the old names to new files.
--other-extension changes only the extension, and --gzip compresses the tables.
--control saves edits of the updates, and removes a row from an unrelated new table, which must give no conflict and no notice.
"""

import gzip

from mount_driver import *

variant = next((argument for argument in sys.argv[1:] if argument != "--control"), "")
row_count, indexes = 2000 if "fetched-later" in variant else 12, range(20)
extension = "csv.gz" if variant == "--gzip" else "csv"
encode, decode = (gzip.compress, gzip.decompress) if variant == "--gzip" else (bytes, bytes)
old_paths = [f"site{index}.{extension}" for index in indexes]
new_paths = [f"site{index}.txt" if variant == "--other-extension" else f"may/plot{19 - index}.{extension}" for index in indexes]


def create_table(site):
    return b"plot,count\n" + "".join(f"{site}-{row},{row * 7}\n" for row in range(row_count)).encode()


root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
for index in indexes:
    alice.write_file(old_paths[index], encode(create_table(index)))
sync_devices(alice, bob)
buffers = [bob.read_file(path) for path in old_paths]
for index in indexes:
    (alice.directory / old_paths[index]).unlink()
    alice.write_file(new_paths[index], encode(create_table(index).replace(b"-1,7\n", b"-1,8\n") + b"colony%d,9001\n" % index))
    if "rotated" in variant:
        alice.write_file(old_paths[index], encode(create_table(f"june{index}")))
alice.write_file(f"unrelated.{extension}", encode(create_table("other")))
alice.run_command("sync", "--allow-mass-deletion")
if "fetched-later" in variant:
    bob.run_command("sync", "--no-content", expected=None)
    require_condition(new_paths[0] not in bob.list_files(), f"bob has {bob.list_files()}")
sync_devices(bob)
if IS_CONTROL:
    buffers = [bob.read_file(path) for path in new_paths]
    bob.write_file(f"unrelated.{extension}", encode(decode(bob.read_file(f"unrelated.{extension}")).replace(b"other-1,7\n", b"")))
for index in indexes:
    save_by_rename(bob.directory / new_paths[index], encode(decode(buffers[index]) + b"tide%d,table\n" % index))
sync_devices(bob, alice)
content = b"".join(map(decode, alice.read_files().values()))
missing_rows = [row for index in indexes for row in (b"colony%d,9001\n" % index, b"tide%d,table\n" % index) if row not in content]
save_notices = [notice for notice in bob.get_json("status")["notices"] if notice["kind"] != "files_deleted"]
actual = (missing_rows, len(alice.list_conflicts()), len(save_notices))
expected = ([], 0, 0) if IS_CONTROL else ([], 20, 20)
report_result(actual == expected, f"missing rows, conflict count and notice count {expected}", actual)
