# Bug: files-5
"""WD-10: exchanging a card that is mounted below the root deletes the first card's files on every device.

The trigger is one file with equal size and mtime on both cards, such as a logger's settings that were copied to each.
--control gives the two copies different mtimes.
"""

from mount_driver import *

root = create_root(has_mounts=True)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
mount_point = alice.directory / "card"


def insert_card(name, settings_mtime_s):
    mount_tmpfs(mount_point, 10)
    alice.write_file("card/CONFIG.TXT", "interval=60\n")
    os.utime(mount_point / "CONFIG.TXT", (settings_mtime_s, settings_mtime_s))
    for index in range(15):
        alice.write_file(f"card/{name}-{index}.csv", f"readings of {name}, day {index}\n")


alice.write_file("notes.txt", "notes")
insert_card("north", 1_700_000_000)
sync_devices(alice, bob)
subprocess.run(["umount", mount_point], check=True)
alice.run_command("sync", expected=None)
require_condition("unmounted" in alice.get_status()[1], "the status must list the card as not mounted")
insert_card("south", 1_700_000_100 if IS_CONTROL else 1_700_000_000)
sync_devices(alice, bob, expected=None)
file_count = sum("north" in path for path in bob.list_files())
report_result(file_count == 15, "Bob keeps the 15 files of the first card", f"he has {file_count}; Alice's status is {alice.get_status()}")
