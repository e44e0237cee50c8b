# files5-1: Ignored files are published after a received rename if a synced file has the old directory's path

- **Found by** the fifth independent tester of working files.
- **How it showed.** A private file reached every device, with no notice.
- **Cause.** `check_rule_removal` keeps a `.gannetignore` only if the tree has no file below its directory (files2b-3).
- **Fix.** Open; no change was built. Without that condition, a colleague's deliberate removal of the rules would stay "not updated" on every device with a matching file. Looking for the same rules elsewhere in the tree does that too if sibling directories have equal rules, and misses a rename with an edit. The checkout needs to know that the file was renamed.
- **Test.** `crates/gannet-cli/tests/regressions/files/new_file_in_renamed_directory_publishes_ignored_files.py`
