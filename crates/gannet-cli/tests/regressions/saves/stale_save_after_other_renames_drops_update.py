# Bug: files2b-1
# Variants: --chain --edited --overwritten --own-overwritten --merged --opaque --equal-files --fetched-later
"""OF-8: an editor loads a file, which is then updated and renamed in several ways. Its stale save must keep the update.

By default an update and a change of the file's name arrive in one checkout, and with --chain several of each.
--edited moves and edits it in one commit. --overwritten and --own-overwritten rename it over another file.
With --merged the rename precedes the update of a CSV file, which then merges. --opaque does that to a file without records.
--equal-files renames a directory of equal files. With --fetched-later, a later checkout writes the new name.
--control saves an edit of the update, which must give no conflict.
"""

import random

from mount_driver import *

variant = next((argument for argument in sys.argv[1:] if argument != "--control"), "")
rng = random.Random(1)
row_count = 2000 if variant == "--fetched-later" else 50
rows = b"plot,count\n" + "".join(f"north-{index},{index * 7}\n" for index in range(row_count)).encode()
update, edit = b"colony-1,9001\n", b"tide,table\n"
old_path, new_path = "site/counts.csv", "site-4/counts.csv" if variant in ("--edited", "--equal-files") else "may.csv"
if variant == "--opaque":
    rows, old_path, new_path = rng.randbytes(20000), "site/scan.bin", "may.bin"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])


def rename_file(device, source, target):
    (device.directory / target).parent.mkdir(exist_ok=True)
    (device.directory / source).rename(device.directory / target)


alice.write_file(old_path, rows)
alice.write_file("site/other.csv", rows if variant == "--equal-files" else "other\n")
if variant.endswith("overwritten"):
    alice.write_file(new_path, "draft\n")
sync_devices(alice, bob)
buffer = bob.read_file(old_path)
if variant in ("--merged", "--opaque"):
    rename_file(alice, old_path, new_path)
    alice.run_command("commit")
    alice.write_file(new_path, (rows if variant == "--merged" else rng.randbytes(20000)) + update)
elif variant == "--edited":
    rename_file(alice, old_path, new_path)
    alice.write_file(new_path, rows + update)
else:
    alice.write_file(old_path, rows + update)
    sync_devices(alice)
    if variant.endswith("overwritten"):
        sync_devices(bob)
        bob.read_file(old_path)
    if variant == "--chain":
        rename_file(alice, old_path, "april.csv")
        alice.run_command("commit")
        alice.write_file(old_path := "april.csv", rows + update + b"colony-2,9002\n")
        alice.run_command("commit")
    if variant == "--equal-files":
        rename_file(alice, "site", "site-4")
    else:
        rename_file(bob if variant == "--own-overwritten" else alice, old_path, new_path)
if variant == "--fetched-later":
    alice.run_command("sync")
    bob.run_command("sync", "--no-content", expected=None)
    require_condition(bob.list_files() == ["site/other.csv"], f"bob has {bob.list_files()}")
sync_devices(alice, bob, alice)
if IS_CONTROL:
    buffer = bob.read_file(new_path)
saved = rng.randbytes(20000) if variant == "--opaque" and not IS_CONTROL else buffer
save_by_rename(bob.directory / new_path, saved + edit)
sync_devices(bob, alice)
contents = alice.read_files().values()
actual = ([sum(text in content for content in contents) for text in (update, edit)], len(alice.list_conflicts()))
expected = ([1, 1], 0 if IS_CONTROL or variant == "--merged" else 1)
report_result(actual == expected, f"row counts and conflict count {expected}", actual)
