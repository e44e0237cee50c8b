# reports-10: A restored directory backup inserted an old row again

- **Found by** the independent tester of other tools' user reports.
- **How it showed.** The row was there in its old and its corrected form.
- **Cause.** The backup's uncommitted edit had since been committed and superseded. It was committed again as a concurrent edit of the old base.
- **Fix.** A file whose base is superseded adopts a descendant of that base with its content, and is then updated.
- **Test.** `crates/gannet-cli/tests/regressions/restore/restored_backup_reinserts_corrected_row.py`, `gannet-workdir tests::lost_bases::edit_in_a_restored_directory_that_was_committed_later_is_not_committed_again`
