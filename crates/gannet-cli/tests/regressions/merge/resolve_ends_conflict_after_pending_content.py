# Bug: faults3-1
# Variants: --lost --compacted
"""`resolve` exits with status 3 while the other version's content is pending, and the conflict can still be ended (WD-14).

The content arrives, or with --lost the user deletes that version with `apply`. With --compacted only the working files hold
the content. With --control the content is never pending.
"""

import random

from survey import *

PATH = "photo.bin"


def main():
    alice, bob = start_team(["alice", "bob"], lambda device: device.write(PATH, b"first"))
    contents = [random.Random(seed).randbytes(20_000) for seed in range(2)]
    alice.write(PATH, contents[0])
    bob.write(PATH, contents[1])
    alice.run("sync", *([] if IS_CONTROL else ["--no-content"]))
    bob.run("sync", expected=(0, 3))
    if not IS_CONTROL and bob.run("resolve", PATH, expected=None).returncode != 3:
        return False
    if "--lost" in sys.argv and not IS_CONTROL:
        # The error names the pending version, which may have the file's name or that of a copy.
        pending_path = format_output(bob.run("resolve", PATH, expected=(3,))).split('"')[1]
        print(f"Deleting {pending_path}")
        bob.run("apply", stdin=json.dumps({"path": pending_path, "delete": True}).encode())
    else:
        sync_devices(alice, bob)
        if "--compacted" in sys.argv:
            bob.run("compact")
        kept = (bob.directory / PATH).read_bytes()
        bob.run("resolve", PATH)
        contents[1] = kept
    return not list_conflicts(bob) and list_files(bob) == [PATH] and (bob.directory / PATH).read_bytes() == contents[1]


run_main(main)
