# files7-1: A postponed `.gannetignore` update published files that its new rules ignore

- **Found by** the seventh independent tester of working files.
- **How it showed.** A new private file reached every device.
- **Cause.** While the fix of [files5-1](files5-1.md) postponed an update, commits used only the old rules.
- **Fix.** A scan ignores a path if either the rules on disk or the received ones do, whatever postponed the update. Received rules whose content cannot be read yet protect nothing. Cost: each scan reads the list of pending paths. Rules that moved between directories can still be "not updated" for one sync: the old file must stay until the new one is on disk.
- **Test.** `crates/gannet-cli/tests/regressions/ignore/held_ignore_rules_publish_newly_ignored_file.py`, and `held_and_received_ignore_rules_both_apply.py` beside it
