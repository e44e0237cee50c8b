# Bug: restore2-6
# Variants: --two-renames
"""A small file is moved out of a directory and purged. A later `restore` of that directory writes it to every device again.

--two-renames: it has another path in between. --control: the file is purged at its first path.
"""

import shutil

from survey import *

SECRET = b"nest coordinates\n"


def create_files(device):
    device.write("inbox/secret.txt", SECRET)
    device.write("inbox/notes.txt", b"note\n")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    purged_path = "inbox/secret.txt" if IS_CONTROL else "secret.txt"
    path = "inbox/secret.txt"
    for new_path in ["draft.txt", purged_path] if "--two-renames" in sys.argv else [purged_path]:
        (alice.directory / path).rename(alice.directory / new_path)
        alice.run("commit")
        path = new_path
    alice.run("purge", purged_path)
    sync_devices(alice, bob)
    shutil.rmtree(bob.directory / "inbox")
    bob.run("commit")
    print("restore:", format_output(bob.run("restore", "inbox")))
    sync_devices(bob, alice)
    print("expected ['inbox/notes.txt'], got", list_files(alice))
    return not alice.has_content(SECRET)


run_main(main)
