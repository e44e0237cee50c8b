# merge-19: After a home restore, a sync destroyed the only copy of merged rows

- **Found by** the independent tester of merging.
- **How it showed.** The merged file was replaced by one member, and the other rows were in no history.
- **Cause.** A base counted as lost only if all its versions were missing.
- **Fix.** One lost member protects the file, unless a remaining member has its content. A file that also has a purged member is kept, and committed only if it is edited.
- **Test.** `crates/gannet-cli/tests/regressions/custody/restored_home_destroys_rows_of_merged_file.py`, `crates/gannet-cli/tests/regressions/merge/readded_device_drops_rows_of_merged_file.py`, `gannet-workdir tests::lost_bases::merged_file_keeps_the_rows_of_its_lost_member`
