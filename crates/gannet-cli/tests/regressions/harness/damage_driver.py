"""`driver`, with full disks, flipped bits and daemons."""

import pathlib
import sys

from driver import *


def wait_until(condition, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return result


def get_verdict(device):
    """Returns the verdict of `gannet status` and the kinds of its problems."""
    status = device.get_json("status")
    return status["verdict"], [problem["kind"] for problem in status["problems"]]


def report_result(expected, actual, is_correct):
    print(f"expected: {expected}\ngot:      {actual}")
    sys.exit(0 if is_correct else 1)


def isolate_mounts():
    """Call it before any thread starts."""
    require(ctypes.CDLL(None).unshare(0x20000) == 0, "cannot create a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)


def mount_tmpfs(directory, size_mib):
    """Moves the contents of `directory` onto a new tmpfs of `size_mib` at the same path."""
    directory.mkdir(exist_ok=True)
    previous = directory.rename(directory.with_name(directory.name + ".previous"))
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size_mib}m", "none", directory], check=True)
    atexit.register(subprocess.run, ["umount", "-l", directory])
    shutil.copytree(previous, directory, dirs_exist_ok=True)


def fill_disk(directory, free_bytes):
    """Returns a new file that leaves `free_bytes` on the file system of `directory`."""
    status, filler = os.statvfs(directory), directory / "filler"
    with open(filler, "wb") as file:
        os.posix_fallocate(file.fileno(), 0, status.f_bavail * status.f_frsize - free_bytes)
    return filler


class Daemon:
    """Runs `gannet daemon --events`, and collects its stderr in `lines` and its event names in `events`."""

    def __init__(self, device, *arguments):
        self.lines, self.events = [], []
        self.process = spawn(
            ["daemon", "--events", "--no-status-page", *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
            **device.get_options(),
        )
        threading.Thread(target=self.read_lines, daemon=True).start()
        self.url = self.process.stdout.readline().strip() if "--listen" in arguments else None

    def read_lines(self):
        for line in self.process.stderr:
            self.lines.append(line.rstrip())
            if line.startswith('{"event"'):
                self.events.append(json.loads(line)["event"])


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
