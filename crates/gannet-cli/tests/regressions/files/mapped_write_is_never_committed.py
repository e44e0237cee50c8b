# Bug: files-1
"""WD-2, WD-8, ST-1: a store through a shared mapping during a commit is never committed, and an update destroys it.

A store to a page that is already dirty changes neither mtime nor ctime. The commit records trusted metadata although the
file has a writable mapping. --control makes the second store with pwrite.
"""

import mmap
import signal

from mount_driver import *

ATTEMPT_COUNT = 8  # Writeback by the kernel or another process's syncfs cleans the page, and hides the bug.
root = create_root()
relay = Relay(root)


def has_open_file(process, path):
    try:
        return any(os.readlink(link) == str(path) for link in pathlib.Path(f"/proc/{process.pid}/fd").iterdir())
    except OSError:
        return False


for attempt in range(ATTEMPT_COUNT):
    alice, bob = create_team(root, relay, [f"alice{attempt}", f"bob{attempt}"])
    alice.write_file("grid.bin", bytes(8000))
    sync_devices(alice, bob)
    video_path = alice.directory.resolve() / "video.raw"
    with open(video_path, "wb") as video:
        video.truncate(100 << 20)
    with open(alice.directory / "grid.bin", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
        mapping[0:8] = b"sample-1"
        time.sleep(2.1)
        commit = spawn_process([BINARY, "commit"], stdout=subprocess.DEVNULL, **alice.get_options())
        while commit.poll() is None and not has_open_file(commit, video_path):
            pass
        commit.send_signal(signal.SIGSTOP)  # Stands for the time that reading a large video takes.
        if IS_CONTROL:
            os.pwrite(file.fileno(), b"sample-2", 8)
        else:
            mapping[8:16] = b"sample-2"
        mapping.flush()
    commit.send_signal(signal.SIGCONT)
    commit.wait()
    sync_devices(alice, bob)
    if b"sample-2" not in bob.read_file("grid.bin"):
        status = alice.get_status()
        bob.write_file("grid.bin", bob.read_file("grid.bin") + b"bob")
        sync_devices(bob, alice)
        has_survived = any(b"sample-2" in alice.read_file(path) for path in alice.list_files() if path.startswith("grid"))
        report_result(
            False,
            "sample-2 reaches Bob after msync, close and sync",
            f"attempt {attempt}: Bob lacks it, Alice's status is {status}; on Alice's disk after Bob's edit: {has_survived}",
        )
report_result(True, "sample-2 reaches Bob after msync, close and sync", f"it did in {ATTEMPT_COUNT} attempts")
