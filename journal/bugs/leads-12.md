# leads-12: An offline edit after a home restore had no common ancestor

- **Found by** the independent tester of the earlier testers' leads.
- **How it showed.** A concurrent append was a conflict, and `resolve --merge` asked about every record.
- **Cause.** The new operation is less deep than the lost version that it supersedes, and the engine ignored such a parent.
- **Fix.** Where that leads to a refusal, the engine merges a copy of the history with topological depths. Whatever 0.3.0 merges is merged as before. Cost: devices of 0.3.0 still list a conflict for these versions.
- **Test.** `crates/gannet-cli/tests/regressions/leads/offline_edit_after_home_restore_has_no_ancestor.py`, `gannet-workdir tests::lost_bases::offline_edit_of_a_merged_file_after_a_restore_is_merged`
- **Still open.** If the versions have an older common ancestor, it is the base, as in 0.3.0. A record that the offline edit corrected is then kept in both forms, with no report. Expected to fail: `crates/gannet-cli/tests/regressions/leads/corrected_insertion_after_home_restore_is_duplicated.py`.
