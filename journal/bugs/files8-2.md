# files8-2: A file that only pending ignore rules match is published at the next change of their file or directory

- **Found by** the eighth independent tester of working files.
- **How it showed.** While an update of `.gannetignore` was postponed, a private file reached every device after a move of the ignore file or its directory, or a local edit of it.
- **Cause.** The pending rules of [files7-1](files7-1.md) were only the tree's current content at that path, so a deletion emptied them. The check that postpones a deletion used only the rules on disk.
- **Partial fix.** After a deletion by another device, the pending rules are the last deleted version, and that check applies them. Cost: while such a deletion waits, each scan and checkout reads the log of that path.
- **Open.** A local rename of the directory (`--local-rename`) and a local edit of the ignore file (`--local-edit`) still publish the file, as do the loss of `state.sqlite` and deleted rules above 4 KiB, which are not inline. The history cannot supply the rules in the first two: a scan needs them before it has paired the rename, and after the edit the path is a conflict, of which each device applies only its own version. Stored rules that follow a directory, and applying conflict copies, were not tried.
- **Test.** `crates/gannet-cli/tests/regressions/merge/file_ignored_by_pending_rules_is_published.py`, and `pending_rules_outlast_deletion_of_their_file.py` beside it
