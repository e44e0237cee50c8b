# Bug: files9-6
# Variants: --backup
"""OF-8: survey has two equal forms, north.csv and south.csv. In one commit, Alice adds a row to the first and renames survey.

Bob saves the buffer that he loaded before under the new name. Her row is gone everywhere, with no notice.
--backup: the forms differ, and she copies north.csv before her edit. --control: the forms differ, and she makes no copy.
"""

from survey import *

BASE = b"tag,stage\n" + b"".join(b"n%d,eggs\n" % index for index in range(8))
HAS_BACKUP = "--backup" in sys.argv and not IS_CONTROL
NEW_PATH = "survey-2027/north.csv"


def create_files(device):
    device.write("survey/north.csv", BASE)
    device.write("survey/south.csv", b"tag,stage\ns1,empty\n" if IS_CONTROL or HAS_BACKUP else BASE)


def main():
    alice, bob = start_team(["alice", "bob"], create_files)
    buffer = (bob.directory / "survey/north.csv").read_bytes()
    if HAS_BACKUP:
        alice.write("survey/north-backup.csv", BASE)
    alice.write("survey/north.csv", BASE + b"alice,chicks\n")
    (alice.directory / "survey").rename(alice.directory / "survey-2027")
    sync_devices(alice, bob)
    bob.write(NEW_PATH, buffer + b"bob,empty\n")
    output = format_output(bob.run("sync"))
    sync_devices(alice)
    has_row = any(b"alice,chicks" in (alice.directory / path).read_bytes() for path in list_files(alice))
    print(f"expected: a file has Alice's row, or a notice\ngot: has_row={has_row}; {output}")
    return has_row or NEW_PATH in output


run_main(main)
