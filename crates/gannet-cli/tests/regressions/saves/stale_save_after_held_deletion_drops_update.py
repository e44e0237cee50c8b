# Bug: files9-2
# Variants: --moved-away --read-while-away
"""OF-8: a program deletes 25 binary files and writes them again from its buffers. One of them had an unread update.

A sync in between commits no deletion, since that awaits confirmation. The save then replaces the update, with no notice.
--moved-away: the files are moved out and back, and one is saved by a rename. --control: no sync runs in between.
--read-while-away: as --moved-away, but the update is read before it returns, so the save is an ordinary edit.
"""

import random

from survey import *

NAMES = [f"tile{index}.bin" for index in range(25)]


def main():
    generator = random.Random(1)

    def write_files(device):
        for name in NAMES:
            device.write(name, generator.randbytes(6000))

    alice, bob = start_team(["alice", "bob"], write_files)
    (bob.directory / NAMES[0]).read_bytes()
    update = generator.randbytes(6100)
    alice.write(NAMES[0], update)
    sync_devices(alice, bob)
    is_read = "--read-while-away" in sys.argv
    is_moved = is_read or "--moved-away" in sys.argv
    for name in NAMES:
        if is_moved:
            (bob.directory / name).rename(bob.root / name)
        else:
            (bob.directory / name).unlink()
    if not IS_CONTROL:
        require(b"not recorded as deleted" in bob.run("sync", expected=(1,)).stderr, "the deletion was not held")
    if is_read:
        (bob.root / NAMES[0]).read_bytes()
    if is_moved:
        for name in NAMES:
            (bob.root / name).rename(bob.directory / name)
        bob.write("tile.new", generator.randbytes(6200))
        (bob.directory / "tile.new").rename(bob.directory / NAMES[0])
    else:
        write_files(bob)
    output = format_output(bob.run("sync"))
    sync_devices(alice)
    if is_read:
        print(f"expected: no conflict\ngot: {list_files(alice)}")
        return len(list_files(alice)) == len(NAMES) and not alice.has_content(update)
    print(f"expected: a file has Alice's update\ngot: has_update={alice.has_content(update)}; {output}")
    return alice.has_content(update)


run_main(main)
