# files2-5: After a home restore, a deletion against an edit was listed nowhere

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** The renamed file's old name came back with the colleague's edit, and both devices were `safe`.
- **Cause.** The deletion was deferred until after the exchange, whose checkout wrote the colleague's version there.
- **Fix.** A deletion is committed at once, since it needs no common ancestor. It waits only with an edited part of its file set.
- **Test.** `crates/gannet-cli/tests/regressions/custody/rename_after_home_restore_lists_no_conflict.py`, `gannet-workdir tests::lost_bases::deletion_after_a_restore_conflicts_with_a_concurrent_edit`
