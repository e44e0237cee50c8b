# Files that were committed together shared one cached lineage

- **Found by:** the independent tester of faults in merged files.
- **How it showed:** after one commit of two merged files that recorded no lineage (a sort of 12,000 rows, or a nearly full disk), the next merge dropped rows of the second file on every device, with no notice.
- **Cause:** the cache key of a derived lineage had only version ids. Those are operation ids, which all files of a commit share.
- **Fix:** the key also has the digest, the parents and the kind of provenance of the version and of each ancestor. Entries under the old keys are never read again. No release had that cache, so views that a development build computed from it are not repaired.
- **Tests:** `merge/sorted_files_share_cached_lineage.py`, `faults/files_committed_together_share_cached_lineage.py`.
