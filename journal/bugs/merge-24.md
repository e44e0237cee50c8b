# merge-24: An edit of a merged file after a home restore could never be merged

- **Found by** the independent tester of merging.
- **How it showed.** Every device reported "ended an earlier conflict".
- **Cause.** The edit was committed before the missing member returned, so it had no lineage.
- **Fix.** A single sync commits such edits after its exchange, and then sends them. An edit that is committed earlier, offline or by a daemon, is marked as made on a view if a member is unknown.
- **Test.** `crates/gannet-cli/tests/regressions/custody/edit_after_home_restore_cannot_be_merged.py`, `gannet-workdir tests::lost_bases::deferred_edit_supersedes_the_version_that_the_exchange_returns`
