# Bug: merging5-1
# Variants: --offline
"""Bob compacts his store, deletes a conflict copy, and runs `resolve --keep` with that copy. Every device gets the other version.

--offline: the relay is down at first, and he follows the advice to sync. --control: he does not compact.
"""

import random

from survey import *

PATH = "survey.bin"


def main():
    devices = alice, bob = start_team(["alice", "bob"], lambda device: device.write(PATH, b"first"))
    expected = random.Random(1).randbytes(50_000)
    alice.write(PATH, expected)
    bob.write(PATH, random.Random(2).randbytes(50_000))
    sync_devices(alice, bob)
    (copy,) = [path for path in list_files(bob) if path != PATH]
    if not IS_CONTROL:
        bob.run("compact")
    (bob.directory / copy).unlink()
    if "--offline" in sys.argv and not IS_CONTROL:
        alice.relay.stop()
        print(format_output(bob.run("resolve", PATH, "--keep", copy, expected=None)))
        alice.relay.start()
        bob.run("sync")
    result = bob.run("resolve", PATH, "--keep", copy, expected=None)
    print(format_output(result))
    sync_devices(bob, alice)
    return result.returncode == 0 and all(list_files(device) == [PATH] and device.has_content(expected) for device in devices)


run_main(main)
