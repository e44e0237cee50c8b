# files5-4: A stale save drops the first update after a received rename

- **Found by** the fifth independent tester of working files.
- **How it showed.** An unread row left the file on every device, with no notice.
- **Cause.** From reading: `RenameCollector` keeps only sources with earlier bases, so the new name's first version counts as never loaded.
- **Fix.** Open; not attempted.
- **Test.** `crates/gannet-cli/tests/regressions/files/stale_save_drops_first_update_after_received_rename.py`
