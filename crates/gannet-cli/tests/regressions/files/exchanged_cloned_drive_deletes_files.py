# Bug: files-5
# Requires: mkfs.ext4
"""WD-10: two cards are copies of one image, so their shared file has one inode and one change time.

Exchanging them must delete nothing, while a file that is deleted from the mounted card is deleted everywhere.
--control mounts the first card again.
"""

from mount_driver import *

root = create_root(has_mounts=True)
alice, bob = create_team(root, Relay(root), ["alice", "bob"])
mount_point, images = alice.directory / "card", [root / "north.img", root / "south.img"]


def mount_card(image_path):
    subprocess.run(["mount", "-o", "loop", image_path, mount_point], check=True)


def unmount_card():
    subprocess.run(["umount", mount_point], check=True)


mount_point.mkdir()
subprocess.run(["mkfs.ext4", "-q", images[0], "8M"], check=True, stdout=subprocess.DEVNULL)
mount_card(images[0])
alice.write_file("card/CONFIG.TXT", "interval=60\n")
unmount_card()
shutil.copyfile(*images)
mount_card(images[0])
for index in range(3):
    alice.write_file(f"card/north-{index}.csv", f"readings of day {index}\n")
sync_devices(alice, bob)
(mount_point / "north-0.csv").unlink()
sync_devices(alice, bob)
unmount_card()
mount_card(images[0 if IS_CONTROL else 1])
sync_devices(alice, bob, expected=None)
unmount_card()
expected = ["card/CONFIG.TXT", "card/north-1.csv", "card/north-2.csv"]
report_result(bob.list_files() == expected, f"Bob has {expected}", f"he has {bob.list_files()}")
