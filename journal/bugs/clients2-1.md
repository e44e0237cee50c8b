# clients2-1: `apply` mixed two authors' parts of a set

**Found by** the independent tester of the clients.

**Symptom.** After concurrent edits, no stem had a valid dataset.

**Cause.** Each part had an operation of its own, and a conflict groups parts by operation.

**Fix.** The operation of a part also commits the other parts that belong with its base. There is still one operation for each item, so the last one has the whole set. Cost: parts of up to 4 KiB are repeated in each. Sets that 0.3.0 applied stay split until their next change.

**Tests.** `crates/gannet-cli/tests/regressions/library/apply_splits_file_sets_in_a_conflict.py`, `crates/gannet-cli/tests/regressions/library/apply_of_one_part_keeps_the_set_whole.py`.
