# files5-3: A stale save drops rows if the file was updated after its rename

- **Found by** the fifth independent tester of working files.
- **How it showed.** Two received rows left the file on every device, with no notice.
- **Cause.** The bases from before a rename were kept apart from the record, and were used only while the file had the content that it was renamed with.
- **Fix.** Each earlier base now has its path, and a rename passes them into the record of the new name, so later updates add to them. Cost: a new flag in the records of `state.sqlite`, and [files5-5](files5-5.md) lasts until the next save.
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_after_rename_and_update_drops_rows.py`
