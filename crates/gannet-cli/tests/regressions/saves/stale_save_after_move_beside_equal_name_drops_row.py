# Bug: files7-3
"""OF-8: in one commit, Alice appends a row to survey/raw/north/counts.csv and renames survey/raw, which also has south/counts.csv.

Bob saves the buffer that he loaded before under the new name. Her row is gone everywhere, with no notice.
--control: the unchanged file has another name.
"""

from survey import *

BASE = b"tag,stage\n" + b"".join(b"n%d,eggs\n" % index for index in range(8))
OLD_PATH, NEW_PATH = "survey/raw/north/counts.csv", "survey/checked/north/counts.csv"


def create_files(device):
    device.write(OLD_PATH, BASE)
    device.write("survey/raw/south/" + ("totals.csv" if IS_CONTROL else "counts.csv"), b"tag,stage\ns1,empty\n")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    buffer = (bob.directory / OLD_PATH).read_bytes()
    alice.write(OLD_PATH, BASE + b"alice,chicks\n")
    (alice.directory / "survey/raw").rename(alice.directory / "survey/checked")
    sync_devices(alice, bob)
    bob.write(NEW_PATH, buffer + b"bob,empty\n")
    output = format_output(bob.run("sync"))
    sync_devices(alice)
    has_row = any(b"alice,chicks" in (alice.directory / path).read_bytes() for path in list_files(alice))
    print(f"expected: a file has Alice's row, or a notice\ngot: has_row={has_row}; {output}")
    return has_row or NEW_PATH in output


run_main(main)
