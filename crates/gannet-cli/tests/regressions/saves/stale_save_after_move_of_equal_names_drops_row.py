# Bug: files9-3
# Variants: --evicted --two-moves
"""OF-8: in one commit, Alice appends a row to survey/north/counts.csv and to south/counts.csv, and moves survey into archive.

Bob saves the buffer of the first that he loaded before under the new name. Her row is gone everywhere, with no notice.
In the variants she does not edit the second file. --evicted: Bob has evicted the second.
--two-moves: her next commit renames archive. --control: the second file has another name.
"""

from survey import *

BASE = b"tag,stage\n" + b"".join(b"n%d,eggs\n" % index for index in range(8))
OTHER = b"tag,stage\n" + b"".join(b"s%d,empty\n" % index for index in range(800))
OLD_PATH = "survey/north/counts.csv"
OTHER_PATH = "survey/south/" + ("totals.csv" if IS_CONTROL else "counts.csv")


def create_files(device):
    device.write(OLD_PATH, BASE)
    device.write(OTHER_PATH, OTHER)


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    buffer = (bob.directory / OLD_PATH).read_bytes()
    if "--evicted" in sys.argv:
        bob.run("evict", "south/")
    alice.write(OLD_PATH, BASE + b"alice,chicks\n")
    if not {"--evicted", "--two-moves"} & set(sys.argv):
        alice.write(OTHER_PATH, OTHER + b"s800,eggs\n")
    os.renames(alice.directory / "survey", alice.directory / "archive/survey")
    new_path = f"archive/{OLD_PATH}"
    if "--two-moves" in sys.argv:
        alice.run("commit")
        (alice.directory / "archive").rename(alice.directory / "2027")
        new_path = f"2027/{OLD_PATH}"
    sync_devices(alice, bob)
    bob.write(new_path, buffer + b"bob,empty\n")
    output = format_output(bob.run("sync"))
    sync_devices(alice)
    has_row = any(b"alice,chicks" in (alice.directory / path).read_bytes() for path in list_files(alice))
    print(f"expected: a file has Alice's row, or a notice\ngot: has_row={has_row}; {output}")
    return has_row or new_path in output


run_main(main)
