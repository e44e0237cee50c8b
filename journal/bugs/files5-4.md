# files5-4: A stale save drops the first update after a received rename

- **Found by** the fifth independent tester of working files.
- **How it showed.** An unread row left the file on every device, with no notice.
- **Cause.** A checkout marked the new name as unread, so its first version counted as never loaded and was not compared.
- **Fix.** A received rename marks the new name as unread only if the old one was.
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_drops_first_update_after_received_rename.py`
