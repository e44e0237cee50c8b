# Bug: faults3-1
"""WD-12: `resolve` supersedes a version that no file has shown on that device, because a symbolic link has the name of its copy.

With --control there is no link, and the copy is written before `resolve`.
"""

from survey import *

PATH = "photo.bin"


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write(PATH, b"first"))
    alice.write(PATH, b"alice")
    operation_id = alice.get_json("commit")["operation_ids"][0]
    bob.write(PATH, b"bob")
    if not IS_CONTROL:
        (bob.directory / f"photo.conflict-{operation_id[:12]}.bin").symlink_to("absent")
    sync_devices(alice)
    print(format_output(bob.run("sync", expected=None)))
    was_shown = bob.has_content(b"alice")
    print(format_output(bob.run("resolve", PATH, expected=None)))
    for device in (bob, alice):
        device.run("sync", expected=None)
    print(f"Bob had Alice's version in a file: {was_shown}; Alice still has it: {alice.has_content(b'alice')}")
    return was_shown or alice.has_content(b"alice")


run_main(main)
