# leads-12: An offline edit after a home restore had no common ancestor

- **Found by** the independent tester of the earlier testers' leads.
- **How it showed.** A concurrent append was a conflict, and `resolve --merge` asked about every record.
- **Cause.** The new operation is less deep than the lost version that it supersedes, and the engine ignored such a parent.
- **Fix.** Where that leads to a refusal, the engine merges a copy of the history with topological depths. Whatever 0.3.0 merges is merged as before. Cost: devices of 0.3.0 still list a conflict for these versions.
- **Test.** `crates/gannet-cli/tests/regressions/custody/offline_edit_after_home_restore_has_no_ancestor.py`, `gannet-workdir tests::lost_bases::offline_edit_of_a_merged_file_after_a_restore_is_merged`
- **Second cause.** A correction of a received record was kept in both forms. The restored home lacked the version that the file was edited from, so the save counted as a stale one of the version before it.
- **Second fix.** Such a save waits until a sync has fetched the lost version, or has shown that no remote has it. Cost: offline, it stays an uncommitted edit, with a warning. Also, if ignoring a less deep parent gives other rows than the true ancestry, only `resolve --merge` merges the versions.
- **Second test.** `crates/gannet-cli/tests/regressions/saves/corrected_insertion_after_home_restore_is_duplicated.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
