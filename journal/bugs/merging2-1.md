# merging2-1: a restore from before a merge changed copied ids

**Found by** the third independent tester of the merge fixes, as a lead.

**Symptom.** A colleague's `restore --at` gave an id in a CSV file to another feature, with no question.

**Cause.** A restore records no lineage, so it counted as an edit that keeps every key.

**Fix.** It counts as reversing the key changes since the version that it returns. The device that copied such an id commits its database again, and the merge with the restore is refused, since a row moved to another id. Files that the restoring device already had are not checked.

**Tests.** `crates/gannet-cli/tests/regressions/merge/restore_before_merge_changes_copied_ids.py`.
