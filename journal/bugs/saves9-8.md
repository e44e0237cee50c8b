# saves9-8: A stale save drops an update after a rename from `.CSV` to `.csv`

**Found by** the independent tester of change 580e4489.

**How it showed** One commit appends a row to `DATA0001.CSV` and renames it to `final.csv`. A stale save under the new name drops the row, with no notice.

**Cause** `NameFilter` compares extensions with their letter case.

**Fix** `NameFilter` compares stems and extensions in lower case.

**Test** `crates/gannet-cli/tests/regressions/saves/stale_save_after_rename_of_upper_case_extension_drops_update.py`
