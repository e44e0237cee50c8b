# merge4-5: a text file was committed again for its ids

**Found by** the third independent tester of the merge fixes.

**Symptom.** A merged text file got a needless `Keep the ids of` operation. It was a regression.

**Cause.** Only CSV files were excluded, so line indexes counted as keys.

**Fix.** Only databases are checked.

**Tests.** `crates/gannet-cli/tests/regressions/merge/text_file_is_committed_again_for_its_ids.py`.
