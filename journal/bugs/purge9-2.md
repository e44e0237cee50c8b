# purge9-2: Two offline commits beside `purge --keep-current` conflict with their own replacement (open)

**Found by** the independent tester of purges and offline leaves.

**How it showed.** Carol appends a record in each of two offline commits. Alice only runs `purge --keep-current`. Carol gets a conflict between two byte-identical files, both "by carol (this device)", with "the version of carol has no common ancestor with the others". `resolve --merge` ends it. On Alice the records are only in the copy. With one commit the file merges. The manual permits a conflict here, but says that equal content is none.

**Cause.** Probably `commit_copies` in `gannet-model/src/release/replacement.rs`: the copy of the current version also supersedes the copy of the earlier one, which has no predecessor, so the merge finds no common ancestor. The working file keeps the merge of the original.

**Not fixed.** No attempt was made. A fix would change the ancestry of replacements, on which every merge after a purge depends, and there was no time to test that.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/purge/two_edits_beside_purge_conflict_with_own_copy.py`.
