# Bug: record10-1
"""MG-1, HI-2: after a restore of the home loses a commit of a merged CSV file, devices list different conflicts for it.

Alice backs up her home, appends a row to a merged file, commits it without a sync, and restores the home. Nobody else edits.
`--control` does not restore the home.
"""

from file_driver import *

PATH = "counts.csv"
TABLE = "id,site,count,note\n" + "".join(f"r{index},s{index * 7},{index},x\n" for index in range(400))
root = create_root()
alice, bob = create_team(root, Relay(root), ["alice", "bob"])


def append_row(device, row):
    device.write_file(PATH, device.read_file(PATH) + row)


def list_added_rows(device):
    return {path: content[len(TABLE) :].decode().split() for path, content in device.read_files().items()}


alice.write_file(PATH, TABLE)
sync_devices(alice, bob)
append_row(alice, b"a1,north,928,-\n")
append_row(bob, b"b1,west,75,-\n")
sync_devices(alice, bob, alice)
require_condition(alice.read_files() == bob.read_files() and not alice.list_conflicts(), "the first merge was refused")
shutil.copytree(alice.home, alice.root / "backup")
append_row(alice, b"a2,cliff,14,-\n")
expected = list_added_rows(alice)
alice.run_command("commit")
if not IS_CONTROL:
    shutil.rmtree(alice.home)
    shutil.copytree(alice.root / "backup", alice.home)
sync_devices(alice, bob, alice, bob)
actual = [list_added_rows(device) for device in (alice, bob)]
report_result(actual == [expected, expected], f"{expected} on both devices", actual)
