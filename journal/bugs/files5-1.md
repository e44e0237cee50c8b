# files5-1: Ignored files are published after a received rename if a synced file has the old directory's path

- **Found by** the fifth independent tester of working files.
- **How it showed.** A private file reached every device, with no notice.
- **Cause.** `check_rule_removal` kept a `.gannetignore` only if the tree had no file below its directory (files2b-3).
- **Fix.** A checkout cannot know whether rules were moved or removed, so it no longer guesses. Every removal of a `.gannetignore`, also in the root, waits as "not updated" while an untracked file depends on it. So does an update that follows a deletion, or whose operation added another `.gannetignore` or wrote the old rules to one. The owner moves the files, or deletes the `.gannetignore` to sync them. Cost: a colleague's deliberate deletion of the file now takes that step on each device with a matching file. So does an edit of the rules in a commit that adds another `.gannetignore`, since a move with an edit gives the same changes. Any other edit applies at once.
- **Test.** `crates/gannet-cli/tests/regressions/ignore/new_file_in_renamed_directory_publishes_ignored_files.py`, and `moved_rules_keep_ignored_files_private.py` beside it
