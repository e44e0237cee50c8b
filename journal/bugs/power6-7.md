# power6-7: `restore` of a deleted file omitted the user's own rows

- **Found by** the independent tester of power loss and disk faults.
- **How it showed.** With a colleague's concurrent edit received but not checked out, it restored 0 files and exited 0.
- **Cause.** It undid committed deletions only if the tree had nothing at the path, and the colleague's version had taken the name.
- **Fix.** A path also counts as empty if its version was never checked out, and the file that was last there is deleted and unedited. For a version that is checked out, see [limits-8](limits-8.md). Parts of file sets are not covered.
- **Test.** `crates/gannet-cli/tests/regressions/faults/restore_omits_own_rows_after_received_edit.py`
