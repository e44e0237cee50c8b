# Bug: files9-1
# Variants: --evict --twice --rename --read
"""OF-8: Bob deletes an unread binary update by accident, and restores it. His editor then saves the buffer that it loaded before.

The save replaces the update on every device, with no conflict, while the notice says "that change was kept".
--evict: he evicts and pins the file instead. --control: the file is never removed.
--twice: it is deleted and restored twice. --rename: the editor saves by a rename.
--read: he had read the update, so his save is an ordinary edit, with no conflict.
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
    if "--read" in sys.argv:
        (bob.directory / PATH).read_bytes()
    if not IS_CONTROL and "--evict" in sys.argv:
        bob.run("evict", PATH)
        bob.run("pin", PATH)
        sync_devices(bob)
    elif not IS_CONTROL:
        for _ in range(2 if "--twice" in sys.argv else 1):
            (bob.directory / PATH).unlink()
            bob.run("restore", PATH)
    if "--rename" in sys.argv:
        bob.write("plan.new", save)
        (bob.directory / "plan.new").rename(bob.directory / PATH)
    else:
        bob.write(PATH, save)
    output = format_output(bob.run("sync"))
    sync_devices(alice, bob)
    if "--read" in sys.argv:
        print(f"expected: only the save, and no notice\ngot: {list_files(alice)}; {output}")
        return len(list_files(alice)) == 1 and alice.has_content(save) and "was kept" not in output
    print(f"expected: a file has Alice's update\ngot: {list_files(alice)}, verdict {bob.get_json('status')['verdict']}; {output}")
    return alice.has_content(update)


run_main(main)
