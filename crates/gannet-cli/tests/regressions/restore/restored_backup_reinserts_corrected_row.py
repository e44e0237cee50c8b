# Bug: reports-10
"""Bob's working directory is backed up, with its `.gannet`, while a new row is uncommitted. He syncs the row, and Alice
corrects it. Bob's working directory is then restored from the backup, and syncs without any further edit.

Expected: a conflict, or no change, because the restored file equals a version that the history has superseded.
Control: Bob commits before the backup.
"""

import shutil

from table_driver import IS_CONTROL, Team, check_merge, report_result

PATH, BASE_TEXT = "nests.csv", "nest,date,eggs\nN1,05-01,1\nN2,05-01,2\n"
team = Team()
alice, bob, backup_directory = team.alice, team.bob, team.root_directory / "backup"
alice.write_file(PATH, BASE_TEXT)
team.sync_devices()

bob.append_text(PATH, "N3,05-02,30\n")
if IS_CONTROL:
    bob.run_command("commit")
shutil.copytree(bob.working_directory, backup_directory, symlinks=True)
team.sync_devices()
# This save keeps the correction from being classified as a stale save.
alice.append_text(PATH, "N4,05-03,1\n")
team.sync_devices()
corrected_text = alice.read_file(PATH).replace("N3,05-02,30", "N3,05-02,3")
alice.write_file(PATH, corrected_text)
team.sync_devices()

shutil.rmtree(bob.working_directory)
shutil.copytree(backup_directory, bob.working_directory, symlinks=True)
bob.run_command("sync", expected_statuses=(0, 3))
team.sync_devices()
check_merge(
    alice,
    PATH,
    "records after the restored directory has synced",
    sorted(corrected_text.splitlines()[1:]),
    lambda: sorted(alice.read_file(PATH).splitlines()[1:]),
)
report_result()
