# limits-8: `restore` of a deleted file omits the user's rows once a concurrent edit is checked out (open)

**Found by** a review of the journal, as a remainder of [power6-7](power6-7.md).

**Symptom.** A user committed a row, deleted the file and synced, which checked out a colleague's concurrent edit. `restore PATH` restored 0 files and exited 0, so the user's row was only in the history.

**Cause.** That history equals the one of a conflict which was resolved by deleting one file. It needs `restore --at`.

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/power/restore_omits_own_rows_after_checked_out_edit.py`.
