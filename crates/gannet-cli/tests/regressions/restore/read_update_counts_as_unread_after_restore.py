# Bug: unread9-3
# Variants: --unread
"""Bob loads an update, deletes the file, syncs and restores it. His editor's save in place then conflicts with that update.

docs/open-files.md: a restored update counts as unread only if it was when it was removed. --control: no sync precedes the restore.
--unread: nothing reads the update, so it must stay in a conflict.
"""

import random

from survey import *

PATH = "plan.bin"


def main():
    generator = random.Random(1)
    first, update, save = (generator.randbytes(length) for length in (6000, 6100, 6200))
    alice, bob = start_team(["alice", "bob"], lambda device: device.write(PATH, first))
    (bob.directory / PATH).read_bytes()
    alice.write(PATH, update)
    sync_devices(alice, bob)
    if "--unread" not in sys.argv:
        require((bob.directory / PATH).read_bytes() == update, "the update was not checked out")
    (bob.directory / PATH).unlink()
    if not IS_CONTROL:
        sync_devices(bob)
    bob.run("restore", PATH)
    bob.write(PATH, save)
    output = format_output(bob.run("sync"))
    sync_devices(alice, bob)
    if "--unread" in sys.argv:
        print(f"expected: the save and the update\ngot: {list_files(alice)}; {output}")
        return alice.has_content(save) and alice.has_content(update)
    print(f"expected: only the save\ngot: {list_files(alice)}; {output}")
    return list_files(alice) == [PATH] and alice.has_content(save)


run_main(main)
