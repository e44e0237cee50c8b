# Bug: merge-3
# Variants: --merged
"""OF-8: the notice of a save that replaced a received row advises a command that brings that version back.

--merged: the received version is a merge of two colleagues' edits. --control: the save keeps the row, and has no notice.
"""

import re
import shlex
import sys

from survey import *

PATH, BASE = "-my $counts.csv", b"tag,species,pairs\nbase-1,gannet,40\nbase-2,gannet,55\n"


def main():
    alice, bob, carol = start_team(["alice", "bob", "carol"], lambda device: device.write(PATH, BASE))
    bob.write(PATH, BASE + b"bob-1,shag,120\n")
    if "--merged" in sys.argv:
        carol.write(PATH, BASE + b"carol-1,tern,7\n")
    sync_devices(bob, carol, alice)
    received = (alice.directory / PATH).read_bytes()
    alice.write(PATH, received + b"alice-1,skua,3\n" if IS_CONTROL else received.replace(b",120", b",12").replace(b",7", b",8"))
    commands = re.findall(r"not intended, `gannet ([^`]*)`", alice.run("sync").stderr.decode())
    print("advised:", commands)
    for command in commands:
        alice.run(*shlex.split(command))
    sync_devices(alice, bob)
    return not commands if IS_CONTROL else (bob.directory / PATH).read_bytes() == received


run_main(main)
