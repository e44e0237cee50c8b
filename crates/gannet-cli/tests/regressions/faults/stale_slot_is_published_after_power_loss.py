# Bug: flush13-1
# Requires: cc mkfs.btrfs
"""One sync updates a file, and the next only deletes another. Power fails at each flush of the second, on Btrfs.
The replaced version of the first file must not be published under the name of the second, and the deletion must stand.

With --control the file system is synced between the two.
"""

import itertools
import os
import subprocess

from power_disk import IS_CONTROL, Disk, build_fault_library, compare_values, create_team, driver, read_files, run_main, set_up


class BtrfsDisk(Disk):
    """Its fsync logs only one inode. Power loss keeps what the kernel had written to the image."""

    def __init__(self, root):
        self.image_path, self.path = root / "disk.img", root / "disk"
        self.path.mkdir()
        with open(self.image_path, "wb") as image:
            image.truncate(256 << 20)
        subprocess.run(["mkfs.btrfs", "-q", "-m", "single", self.image_path], check=True, capture_output=True)
        self.mount()

    def mount(self):
        subprocess.run(["mount", "-o", "loop", self.image_path, self.path], check=True)

    def lose_power(self):
        subprocess.run(["cp", "--sparse=always", self.image_path, f"{self.image_path}.copy"], check=True)
        self.unmount()
        os.rename(f"{self.image_path}.copy", self.image_path)
        self.mount()


def run_trial(root, disk, relay, variables):
    """Returns whether the second sync was killed, and the colleague's files at the end."""
    alice, bob = driver.Device(root, "alice"), driver.Device(disk.path, "bob")
    create_team(relay.url, [alice, bob])
    alice.write("counts.bin", b"old counts")
    alice.write("draft.bin", b"draft")
    alice.run("sync"), bob.run("sync"), read_files(bob), disk.sync_file_system()
    alice.write("counts.bin", b"new counts")
    alice.run("sync"), bob.run("sync")
    if IS_CONTROL:
        disk.sync_file_system()
    (alice.directory / "draft.bin").unlink()
    alice.run("sync", "--allow-mass-deletion")
    result = bob.run("sync", expected=None, prefix=["env", *variables, f"FAULT_PATH={bob.directory}"])
    disk.lose_power()
    bob.run("sync"), alice.run("sync")
    return result.returncode != 0, read_files(alice)


def main():
    root = set_up()
    relay, library_path = driver.Relay(root), build_fault_library(root)
    # Without shared flushes. A `syncfs` would make everything durable.
    (root / "meminfo").write_text("MemTotal: 8000000 kB\nDirty: 999999 kB\nWriteback: 0 kB\n")
    subprocess.run(["mount", "--bind", root / "meminfo", "/proc/meminfo"], check=True)
    for index in itertools.count():
        (root / str(index)).mkdir()
        disk = BtrfsDisk(root / str(index))
        variables = [f"LD_PRELOAD={library_path}", "FAULT_SYNC_ONLY=1", "FAULT_KIND=kill", f"FAULT_INDEX={index}"]
        try:
            is_killed, files = run_trial(root / str(index), disk, relay, variables)
        finally:
            disk.detach()
            os.remove(disk.image_path)
        if not compare_values(f"flush {index}", {"counts.bin": b"new counts"}, files):
            return False
        if not is_killed:
            return True


run_main(main)
