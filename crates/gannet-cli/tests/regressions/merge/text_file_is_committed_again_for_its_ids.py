# Bug: merge4-5
"""Alice has written a CSV file with a `fid` column, and then receives the merge of a text file that moves its lines.

Her device takes line indexes for ids, and commits the earlier text again as "Keep the ids of ...".
--control: the column has another name.
"""

from survey import *


def create_files(device):
    device.write(".gannetmerge", b"*.md\n")
    device.write("notes.md", b"a\nb\nc\nd\ne\nf\n")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    alice.write("notes.md", b"a\nb\nc\nd\ne\nf\nalice\n")
    alice.run("commit")
    alice.write("export.csv", b"eggs\n3\n" if IS_CONTROL else b"fid\n3\n")
    bob.write("notes.md", b"bob\na\nb\nc\nd\ne\nf\n")
    sync_devices(bob, alice)
    messages = [operation["message"] for operation in alice.get_json("log", "notes.md")["operations"]]
    print(f"expected: 3 operations\ngot: {messages}")
    return len(messages) == 3


run_main(main)
