# Bug: files8-5
# Variants: --two-renames
"""OF-8: in one commit, Alice appends a row to survey/north/counts.csv and moves survey, which also has south/counts.csv, into archive.

Bob saves the buffer that he loaded before under the new name. Her row is gone everywhere, with no notice.
--two-renames: she renames north and south instead. --control: the unchanged file has another name.
"""

from survey import *

BASE = b"tag,stage\n" + b"".join(b"n%d,eggs\n" % index for index in range(8))
OLD_PATH = "survey/north/counts.csv"


def create_files(device):
    device.write(OLD_PATH, BASE)
    device.write("survey/south/" + ("totals.csv" if IS_CONTROL else "counts.csv"), b"tag,stage\ns1,empty\n")


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    buffer = (bob.directory / OLD_PATH).read_bytes()
    alice.write(OLD_PATH, BASE + b"alice,chicks\n")
    if "--two-renames" in sys.argv:
        for name in ("north", "south"):
            (alice.directory / "survey" / name).rename(alice.directory / "survey" / f"{name}-cliff")
        new_path = "survey/north-cliff/counts.csv"
    else:
        os.renames(alice.directory / "survey", alice.directory / "archive/survey")
        new_path = f"archive/{OLD_PATH}"
    sync_devices(alice, bob)
    bob.write(new_path, buffer + b"bob,empty\n")
    output = format_output(bob.run("sync"))
    sync_devices(alice)
    has_row = any(b"alice,chicks" in (alice.directory / path).read_bytes() for path in list_files(alice))
    print(f"expected: a file has Alice's row, or a notice\ngot: has_row={has_row}; {output}")
    return has_row or new_path in output


run_main(main)
