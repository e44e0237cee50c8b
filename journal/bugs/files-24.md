# files-24: A stale save of a dBASE IV or FoxPro table dropped a row

- **Found by** the independent tester of inputs, as a lead.
- **How it showed.** The colleague's row left every directory, with no notice.
- **Cause.** Only version 3 without a memo file was compared by row.
- **Fix.** All versions with 32-byte field descriptors are.
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_of_dbase_table_drops_row.py`
