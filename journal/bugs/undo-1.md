# undo-1: Removing a row from a new file conflicts if the file replaced a similar one of its name

- **Found by** the seventh independent tester of working files, as a lead.
- **How it showed.** One commit deletes `2025/counts.csv` and adds `2026/counts.csv` with one more row. A colleague reads the new file, fills a cell and removes that row, and gets a conflict. No row is lost.
- **Cause.** The fix of [files2b-1](files2b-1.md) takes that commit for a rename with an edit.
- **Why it stayed open in 0.4.0.** A rename with an appended row, followed by a stale save, gives the same operations and bytes. Undoing the fix would drop that row with no notice, which is worse than a conflict.
- **Open.** Treating such a save as an edit with a notice dropped a colleague's row in [saves12-1](saves12-1.md), which has the same bytes. It is a conflict, as on 0.4.0.
- **Test.** `crates/gannet-cli/tests/regressions/merge/row_removal_from_successor_file_conflicts.py`
