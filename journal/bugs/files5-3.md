# files5-3: A stale save drops rows if the file was updated after its rename

- **Found by** the fifth independent tester of working files.
- **How it showed.** Two received rows left the file on every device, with no notice.
- **Cause.** From reading: `find_rename_source` requires the source's digest, and an update of the new name does not inherit the source's earlier bases.
- **Fix.** Open; not attempted.
- **Test.** `crates/gannet-cli/tests/regressions/files/stale_save_after_rename_and_update_drops_rows.py`
