# files3-9: Each retry of a blocked removal counted as another received deletion

- **Found by** the third independent tester of working files.
- **How it showed.** A rename with one open file gave the notice "Received the deletion of 10 files".
- **Cause.** Every checkout counted its planned removals.
- **Fix.** A removal that an earlier checkout left blocked is not counted again.
- **Test.** `crates/gannet-cli/tests/regressions/network/blocked_rename_is_reported_as_deletions.py`
