# saves9-7: A stale save drops an update that was renamed over an existing file

**Found by** the independent tester of change 580e4489.

**How it showed** One commit appends a row to `draft.csv` and renames it over `final.csv`. Bob saves his stale buffer of the draft as `final.csv`. The row is dropped, with no notice.

**Cause** `add_edited_renames` takes only tasks without a record as targets.

**Fix** An updated file that has most rows of a file which the same checkout removes, and no longer most of its own, gets that file's bases too.

**Cost** A checkout that removes a table reads the updated files with its stem or extension once more.

**Later** The [unknown base](../unread-updates.md) replaced that pairing, and also covers an update that waits for its content (`--fetched-later`).

**Test** `crates/gannet-cli/tests/regressions/saves/stale_save_after_edited_rename_over_file_drops_update.py`
