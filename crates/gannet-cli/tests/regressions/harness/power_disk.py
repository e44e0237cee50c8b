"""An ext4 image that can lose power, mounted in this process's own mount namespace. It needs root.

Power loss is the kernel's EXT4_IOC_SHUTDOWN, followed by a remount: the image keeps what the kernel had written.
"""

import atexit
import ctypes
import fcntl
import os
import struct
import subprocess
import sys
import time
import traceback

import driver

CLONE_NEWNS, EXT4_IOC_SHUTDOWN = 0x20000, 0x8004587D
GOING_FLAGS_LOGFLUSH, GOING_FLAGS_NOLOGFLUSH = 1, 2
IS_CONTROL = "--control" in sys.argv
libc = ctypes.CDLL(None, use_errno=True)


def require_set_up(condition, message):
    if not condition:
        print(f"set-up failed: {message}")
        sys.exit(2)


def set_up():
    """Enters new mount and network namespaces, and returns a temporary directory."""
    driver.require = require_set_up
    require_set_up(libc.unshare(CLONE_NEWNS) == 0, "cannot create a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    return driver.set_up()


def run_main(main):
    """Exits 0 if `main` returns True, 1 if it returns False, and 2 if it raises."""
    try:
        sys.exit(0 if main() else 1)
    except Exception:
        traceback.print_exc()
        sys.exit(2)


def compare_values(name, expected, actual):
    print(f"{name}: expected {expected}, got {actual}")
    return expected == actual


class Disk:
    def __init__(self, root, name, size_bytes=256 << 20):
        self.image_path, self.path = root / f"{name}.img", root / name
        self.path.mkdir()
        with open(self.image_path, "wb") as image:
            image.truncate(size_bytes)
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", "-m", "0", "-E", "lazy_journal_init=1", self.image_path], check=True)
        self.mount()
        atexit.register(self.detach)

    def mount(self):
        subprocess.run(["mount", "-o", "loop,noinit_itable", self.image_path, self.path], check=True)

    def unmount(self):
        for _ in range(100):
            if subprocess.run(["umount", self.path], capture_output=True).returncode == 0:
                return
            time.sleep(0.1)
        raise RuntimeError(f"{self.path} is still busy after 10 s")

    def detach(self):
        if os.path.ismount(self.path):
            subprocess.run(["umount", "--lazy", self.path])

    def sync_file_system(self):
        descriptor = os.open(self.path, os.O_RDONLY)
        libc.syncfs(descriptor)
        os.close(descriptor)

    def shut_down(self, commits_journal=False):
        """Stops all writes. `commits_journal` first commits ext4's journal, as the kernel does every 5 s."""
        descriptor = os.open(self.path, os.O_RDONLY)
        try:
            loop_major = 7
            if not os.path.ismount(self.path) or os.major(os.fstat(descriptor).st_dev) != loop_major:
                raise RuntimeError(f"{self.path} is not the mount point of a loop device")
            flags = GOING_FLAGS_LOGFLUSH if commits_journal else GOING_FLAGS_NOLOGFLUSH
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", flags))
        finally:
            os.close(descriptor)

    def lose_power(self, commits_journal=False):
        """Every process that uses the disk must have exited."""
        self.shut_down(commits_journal)
        self.unmount()
        self.mount()


def create_team(relay_url, devices):
    """Makes `devices` members of a new repository that the first one creates, and returns its URL."""
    creator = devices[0]
    url = creator.get_json("init", creator.directory, "--relay", relay_url)["url"]
    for device in devices[1:]:
        creator.run("member", "add", device.key)
    creator.run("sync")
    for device in devices[1:]:
        device.run("clone", url, device.directory)
    return url


def read_files(device):
    return {
        str(path.relative_to(device.directory)): path.read_bytes()
        for path in sorted(device.directory.rglob("*"))
        if path.is_file() and ".gannet" not in path.parts
    }


def build_fault_library(root):
    """Compiles fault_library.c into `root`, and returns the library's path."""
    library_path = root / "fault_library.so"
    source_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "fault_library.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    return library_path
