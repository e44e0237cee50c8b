# merge4-9: an undone deletion made edits of different cells conflict

**Found by** the third independent tester of the merge fixes.

**Symptom.** After deleting and restoring a GeoPackage, each changed row counted as replaced. It was a regression.

**Cause.** Every version whose message started with `Restore ` counted as one that may reset a sequence.

**Fix.** A version with its parent's content does not count. The message must be one that `restore` writes for that path.

**Tests.** `crates/gannet-cli/tests/regressions/merge/undone_deletion_makes_cell_edits_conflict.py`.
