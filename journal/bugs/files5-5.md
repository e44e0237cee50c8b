# files5-5: After a received rename, removing the only received row gives a conflict

- **Found by** the fifth independent tester of working files.
- **How it showed.** Users who took turns got a conflict copy of a CSV file. Reverting a cell does the same. 0.3.0 passes.
- **Cause.** The fix of files2b-1 extends files2b-2 to every device: a stale save of a version under a former path supersedes nothing.
- **Fix.** Open. A stale save gives the same bytes, and must keep the row. A change supersedes only versions of its own path, so the save and the update have no common ancestor, and 0.3.0 computes the same merge. The conflict is gone where the new path has a version with the loaded content. Otherwise the commit would have to write that old content and the update again under the new path. That was not built: writing old content again put purged rows into new files in [files4-2](files4-2.md). Both versions stay, and `resolve` ends the conflict.
- **Test.** `crates/gannet-cli/tests/regressions/saves/removing_received_row_after_received_rename_makes_conflict.py`
