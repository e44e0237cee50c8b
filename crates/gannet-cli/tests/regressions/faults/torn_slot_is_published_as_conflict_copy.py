# Bug: power15-1
# Variants: --deleted
# Requires: cc
"""Recovery treats a staged file that power loss emptied as a displaced edit, if inode numbers changed and the user saved the destination.

The script constructs the state after power loss: it kills a checkout at the staged file's fsync, and truncates that file.
A copy of the working directory then changes the inode numbers, as a remount of exFAT does.
The empty file is published as a conflict copy. The step also counts as done, so the save supersedes the update with no conflict.
--deleted: the user deletes the destination instead, and the update stays. --control: the inode numbers do not change.
"""

import random
import shutil
import signal
import sys

from power_disk import IS_CONTROL, build_fault_library, compare_values, create_team, driver, read_files, run_main, set_up


def main():
    root, rng = set_up(), random.Random(1)
    relay, devices = driver.Relay(root), [driver.Device(root, name) for name in ("author", "receiver")]
    author, receiver = devices
    create_team(relay.url, devices)
    original, update, edit = (rng.randbytes(3000) for _ in range(3))
    author.write("photo.jpg", original)
    author.run("sync")
    receiver.run("sync")
    author.write("photo.jpg", update)
    author.run("sync")
    fault_variables = ["FAULT_PATH=/.gannet/staging/", "FAULT_SYNC_ONLY=1", "FAULT_KIND=kill", "FAULT_INDEX=0"]
    receiver.run("sync", prefix=["env", f"LD_PRELOAD={build_fault_library(root)}", *fault_variables], expected=(-signal.SIGKILL,))
    slots = [path for path in (receiver.directory / ".gannet/staging").iterdir() if path.name.isdigit()]
    driver.require([slot.read_bytes() for slot in slots] == [update], f"slots {slots} do not hold exactly the update")
    driver.require(read_files(receiver) == {"photo.jpg": original}, "photo.jpg changed before the staged file's fsync")
    slots[0].write_bytes(b"")
    if not IS_CONTROL:
        receiver.directory.rename(root / "original")
        shutil.copytree(root / "original", receiver.directory)
    if "--deleted" in sys.argv:
        (receiver.directory / "photo.jpg").unlink()
    else:
        receiver.write("photo.jpg", edit)
    receiver.run("sync")
    author.run("sync")
    version_names = {original: "original", update: "update", edit: "edit", b"": "empty"}
    versions = {path: version_names[content] for path, content in read_files(author).items()}
    print("the author's files:", versions)
    return compare_values("versions", ["update"] if "--deleted" in sys.argv else ["edit", "update"], sorted(versions.values()))


run_main(main)
