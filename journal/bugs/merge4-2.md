# merge4-2: unrelated new rows counted as corrected copies

**Found by** the third independent tester of the merge fixes.

**Symptom.** Two features that reused the id of a removed one were not merged, and one choice dropped either. It was a regression.

**Cause.** The search for a row's earlier values also read versions from before its insertion, in which its key belonged to another row.

**Fix.** It reads only the inserting run of versions and its descendants.

**Tests.** `crates/gannet-cli/tests/regressions/merge/unrelated_features_count_as_corrected_copies.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
