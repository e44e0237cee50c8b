# power6-2: A killed commit lost the notice of a dropped row

- **Found by** the independent tester of power loss and disk faults.
- **How it showed.** The row left every device, and no command mentioned it.
- **Cause.** Notices were stored after the operation, and the commit journal did not have them. The notice of received deletions had no fsync.
- **Fix.** The notices are written with the journal, in a new variable of `state.sqlite`. The transaction that clears the journal lists those whose paths were committed, also in recovery. Recovery also recognizes the deletion of a renamed stale save, which leaves the update live: the next commit had deleted that too. A notice of deletions is followed by an fsync. For a killed checkout, see [limits-9](limits-9.md).
- **Test.** `crates/gannet-cli/tests/regressions/faults/interrupted_commit_loses_notice_of_dropped_row.py`, `crates/gannet-cli/tests/regressions/faults/interrupted_commit_of_renamed_save_drops_update.py`
