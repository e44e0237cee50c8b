# merge3-3: ids that were written before the content of a version arrived were not checked

**Found by** the second independent tester of the merge fixes.

**Symptom.** They named other features after the merge.

**Cause.** The fix of merge2-1 took an operation that descends from all heads for proof that its author saw the view.

**Fix.** That of merge-5: the author's device checks its own files before it updates the database.

**Tests.** `crates/gannet-cli/tests/regressions/merge/ids_written_before_content_arrives_are_not_checked.py`.
