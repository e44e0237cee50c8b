# files3-11: Under a daemon, an ignored file that was edited right after its move was never synced again

- **Found by** the third independent tester of working files.
- **How it showed.** The others kept the old path without the edit.
- **Cause.** The edit made the new name due before the old one.
- **Fix.** That of [files3-10](files3-10.md).
- **Test.** `crates/gannet-cli/tests/regressions/ignore/daemon_drops_ignored_file_that_is_edited_after_move.py`
