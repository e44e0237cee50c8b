# undo-1: Removing a row from a new file conflicts if the file replaced a similar one of its name (open)

- **Found by** the seventh independent tester of working files, as a lead.
- **How it showed.** One commit deletes `2025/counts.csv` and adds `2026/counts.csv` with one more row. A colleague reads the new file, fills a cell and removes that row, and gets a conflict. No row is lost.
- **Cause.** The fix of [files2b-1](files2b-1.md) takes that commit for a rename with an edit.
- **Not fixed.** A rename with an appended row, followed by a stale save, gives the same operations and bytes. Undoing the fix would drop that row with no notice, which is worse than a conflict.
- **Test.** Expected to fail: `crates/gannet-cli/tests/regressions/merge/row_removal_from_successor_file_conflicts.py`
