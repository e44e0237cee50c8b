# files-23: `resolve --keep` brought back an index that the kept copy had deleted

- **Found by** the independent tester of working files, as a lead.
- **How it showed.** An edited shapefile got the .qix of its unedited version.
- **Cause.** A part that the kept copy lacked was taken from the copy as it was before the edit.
- **Fix.** That happens only for a required part, or if the whole copy was deleted.
- **Test.** `crates/gannet-cli/tests/regressions/files/resolve_revives_index_deleted_from_kept_copy.py`
