# Bug: saves9-2
# Variants: --saved --purged --own-deletion
"""WD-15: Alice deletes a file, and later creates another of that name. Bob's `restore PATH` of that present file must change nothing.

Nothing is concurrent. With --saved, Bob has also saved the new file before Alice's last edit.
With --purged, Alice purges the first file. With --own-deletion, Bob deletes it. With --control, Bob runs no restore.
"""

from mount_driver import *

PATH, OLD_ROW = "counts.csv", b"nest,57.8123 -8.5741\n"
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
alice.write_file(PATH, b"plot,count\n" + b"".join(b"may-%d,%d\n" % (row, row * 7) for row in range(900)) + OLD_ROW)
sync_devices(alice, bob)
if "--purged" in sys.argv:
    alice.run_command("purge", PATH)
elif "--own-deletion" in sys.argv:
    (bob.directory / PATH).unlink()
    sync_devices(bob)
else:
    (alice.directory / PATH).unlink()
sync_devices(alice, bob)
alice.write_file(PATH, b"plot,count\njune-1,4\n")
sync_devices(alice, bob)
if "--saved" in sys.argv:
    for author, receiver in ((bob, alice), (alice, bob)):
        author.write_file(PATH, author.read_file(PATH) + f"{author.name},1\n".encode())
        sync_devices(author, receiver)
if not IS_CONTROL:
    print(bob.run_command("restore", PATH, expected=None).text)
sync_devices(bob, alice)
if "--purged" in sys.argv:
    for device in (alice, bob):
        print(device.run_command("release", "approve", "--all").text)
    sync_devices(bob, alice)
actual = ([path for path, content in alice.read_files().items() if OLD_ROW in content], len(alice.list_conflicts()))
report_result(actual == ([], 0), "no file with the deleted row, and no conflict", actual)
