# checks-2: `purge --keep-current` makes a conflict with the only edit of a binary file (open)

**Found by** the review of weakened checks: the site check accepted every conflict in a purged path.

**Symptom.** Bob edits a binary file while Alice purges its earlier versions. Both get a conflict copy, although Alice edited nothing. No content is lost, and `resolve --keep` ends the conflict.

**Cause.** The current version is a delta of purged content, so the purge commits it again. The tree treats that copy as an edit that is concurrent with Bob's.

**Not fixed.** No fix was attempted. Letting an edit supersede the copy of its base changes the tree's rule, which devices of 0.3.0 share. [merge3-15](merge3-15.md) is the case of a file that merges.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/purge/purge_of_earlier_versions_conflicts_with_only_edit.py`.
