# Bug: merge-1
"""Alice and Bob each append a row, and the file merges automatically. Alice then deletes or truncates it, and restores it.

Expected: `restore PATH`, `restore --deleted-since` and `restore --at` each return both rows.
Control: the two appends are sequential.
"""

from table_driver import IS_CONTROL, Team, check_merge, report_result, require_precondition

BASE_TEXT, ALICE_ROW, BOB_ROW = "nest,eggs\nN1,1\nN2,2\n", "A1,3\n", "B1,4\n"
EXPECTED_LINES = sorted((BASE_TEXT + ALICE_ROW + BOB_ROW).splitlines())
team = Team()
alice, bob = team.alice, team.bob


def read_sorted_lines(device, path):
    return sorted(device.read_file(path).splitlines())


def create_file_with_both_rows(path):
    team.sync_concurrent_edits(path, BASE_TEXT, BASE_TEXT + ALICE_ROW, BASE_TEXT if IS_CONTROL else BASE_TEXT + BOB_ROW)
    if IS_CONTROL:
        bob.append_text(path, BOB_ROW)
        team.sync_devices()
    require_precondition(read_sorted_lines(alice, path) == EXPECTED_LINES, f"{path} lacks a row before the restore")


def get_latest_operation_id():
    return alice.get_json("log")["operations"][0]["id"]


def check_restore(path, *options):
    alice.run_command("restore", path, *options)
    team.sync_devices()
    label = f"lines after `{' '.join(['restore', *options[:1]])}`"
    check_merge(bob, path, label, EXPECTED_LINES, lambda: read_sorted_lines(bob, path))


create_file_with_both_rows("deleted.csv")
(alice.working_directory / "deleted.csv").unlink()
team.sync_devices()
check_restore("deleted.csv")

create_file_with_both_rows("deleted_since.csv")
(alice.working_directory / "deleted_since.csv").unlink()
team.sync_devices()
check_restore("deleted_since.csv", "--deleted-since", get_latest_operation_id())

create_file_with_both_rows("truncated.csv")
alice.write_file("notes.txt", "This operation descends from both appends.\n")
team.sync_devices()
operation_id = get_latest_operation_id()
alice.write_file("truncated.csv", "")
team.sync_devices()
check_restore("truncated.csv", "--at", operation_id)
report_result()
