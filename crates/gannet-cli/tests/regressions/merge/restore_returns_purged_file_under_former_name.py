# Bug: restore2-6
"""A small file is moved out of a directory and purged. A later `restore` of that directory writes it to every device again.

--control: the file is purged at its first path.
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
    (alice.directory / "inbox/secret.txt").rename(alice.directory / purged_path)
    alice.run("commit")
    alice.run("purge", purged_path)
    sync_devices(alice, bob)
    shutil.rmtree(bob.directory / "inbox")
    bob.run("commit")
    print("restore:", format_output(bob.run("restore", "inbox")))
    sync_devices(bob, alice)
    print("expected ['inbox/notes.txt'], got", list_files(alice))
    return not alice.has_content(SECRET)


run_main(main)
