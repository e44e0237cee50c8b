# limits-8: `restore` of a deleted file omits the user's rows once a concurrent edit is checked out

**Found by** a review of the journal, as a remainder of [power6-7](power6-7.md).

**Symptom.** A user committed a row, deleted the file and synced, which checked out a colleague's concurrent edit. `restore PATH` restored 0 files and exited 0, so the user's row was only in the history.

**Cause.** That history equals the one of a conflict which was resolved by deleting one file. It needs `restore --at`.

**Fix.** The working directory tells the two apart: in a conflict, it removed a conflict copy after the file. Otherwise a `restore` that names the file brings back the deleted version, which merges or conflicts with the colleague's. The deletion must be this device's, and concurrent with an edit ([saves9-2](saves9-2.md)). Once the user has saved the file again, and for a file set or a directory, it still takes `restore --at`.

**Test.** `crates/gannet-cli/tests/regressions/faults/restore_omits_own_rows_after_checked_out_edit.py`. `restore_keeps_resolved_conflict.py` beside it has the opposite case.
