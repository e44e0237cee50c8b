"""A disk image with another file system than ext4. Power loss keeps what the kernel had written to the image."""

import atexit
import os
import subprocess

from power_disk import Disk

FORMATS = {
    "btrfs": (["mkfs.btrfs", "-q", "-m", "single"], 256),
    "xfs": (["mkfs.xfs", "-q"], 320),
    "ntfs-3g": (["mkntfs", "-q", "-F", "-f"], 64),
    "exfat-fuse": (["mkfs.exfat"], 64),
}


class SnapshotDisk(Disk):
    def __init__(self, root, name, file_system):
        self.image_path, self.path, self.file_system = root / f"{name}.img", root / name, file_system
        self.path.mkdir()
        command, size_mib = FORMATS[file_system]
        with open(self.image_path, "wb") as image:
            image.truncate(size_mib << 20)
        subprocess.run([*command, self.image_path], check=True, capture_output=True)
        self.mount()
        atexit.register(self.detach)

    def mount(self):
        subprocess.run(["mount", "-t", self.file_system, "-o", "loop", self.image_path, self.path], check=True, stdout=subprocess.DEVNULL)

    def lose_power(self, commits_journal=False):
        snapshot_path = f"{self.image_path}.snapshot"
        subprocess.run(["cp", "--sparse=always", self.image_path, snapshot_path], check=True)
        self.unmount()
        os.rename(snapshot_path, self.image_path)
        self.mount()


def create_disk(root, name, file_system):
    return Disk(root, name, 64 << 20) if file_system == "ext4" else SnapshotDisk(root, name, file_system)
