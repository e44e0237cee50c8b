# Bug: merge-17
"""Alice converts CSV files to CRLF. The merge has LF if Bob sorted the records or added a byte order mark.

With a line break inside a quoted cell, the conversion is a conflict with Bob's edit of that record.
--control: Bob only appends records.
"""

from survey import *

BASE, APPENDED = b"id,site\n2,south\n1,north\n", b"5,east\n6,west\n"
QUOTED = b'id,remark,site\n1,"wet\nand windy",north\n'
# For each path: the common version, and Bob's version.
FILES = {
    "sorted.csv": (BASE, b"id,site\n1,north\n2,south\n" + APPENDED),
    "marked.csv": (BASE, b"\xef\xbb\xbf" + BASE + APPENDED),
    "quoted.csv": (QUOTED, QUOTED.replace(b"north", b"south")),
}


def create_files(device):
    for path, (base, _) in FILES.items():
        device.write(path, base)


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    for path, (base, edited) in FILES.items():
        alice.write(path, base.replace(b"\n", b"\r\n"))
        bob.write(path, base + APPENDED if IS_CONTROL else edited)
    sync_devices(alice, bob, alice)
    conflicts, is_correct = [conflict["path"] for conflict in list_conflicts(alice)], True
    for path in FILES:
        content = (alice.directory / path).read_bytes()
        print(f"{path}: expected CRLF and no conflict, got {content}, conflict: {path in conflicts}")
        is_correct &= content.endswith(b"\r\n") and path not in conflicts
    return is_correct


run_main(main)
