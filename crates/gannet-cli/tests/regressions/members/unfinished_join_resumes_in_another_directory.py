# Bug: reports-13
"""A `join` was killed after it created survey/.gannet and before it wrote the marker. The same command is repeated.

Expected: the files arrive in survey/, and there is no survey-2/.
The script creates the empty directory that such a kill leaves. Control: the directory does not exist.
"""

from table_driver import IS_CONTROL, Device, Team, check_equal, report_result

team = Team()
team.alice.write_file("notes.md", "first survey")
invitation = team.alice.get_json("invite", "create")["invitation"]
team.alice.run_command("sync")
laptop = Device(team.root_directory, "laptop")
output_directory = laptop.root_directory / "data"
if not IS_CONTROL:
    (output_directory / "survey/.gannet").mkdir(parents=True)
laptop.run_command("join", invitation, "--into", output_directory)
check_equal("directories after `join`", ["survey"], sorted(path.name for path in output_directory.iterdir()))
check_equal("survey/notes.md exists", True, (output_directory / "survey/notes.md").exists())
report_result()
