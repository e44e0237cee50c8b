# merge4-4: two renames back left a file with no common ancestor

**Found by** the third independent tester of the merge fixes.

**Symptom.** If two devices each renamed a file and renamed it back, their edits did not merge.

**Cause.** That of merge4-6.

**Fix.** That of merge4-6. A merged file is still listed as a conflict if a rename was concurrent with one of its edits, until `resolve`. The reason now says so, and no longer blames missing content.

**Tests.** `crates/gannet-cli/tests/regressions/merge/concurrent_renames_back_lose_common_ancestor.py`.
