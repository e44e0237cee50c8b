# files5-5: After a received rename, removing the only received row gives a conflict

- **Found by** the fifth independent tester of working files.
- **How it showed.** Users who took turns got a conflict copy of a CSV file. Reverting a cell does the same. 0.3.0 passes.
- **Cause.** The fix of files2b-1 extends files2b-2 to every device: `find_base_before_rename` returns no versions, so the merge has no common base.
- **Fix.** Open; not attempted. Undoing the fix of files2b-1 would drop rows instead.
- **Test.** `crates/gannet-cli/tests/regressions/files/removing_received_row_after_received_rename_makes_conflict.py`
