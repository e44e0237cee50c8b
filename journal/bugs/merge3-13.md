# merge3-13: `resolve --merge` of an edit against a deletion panicked

**Found by** the second independent tester of the merge fixes.

**Symptom.** An index was out of bounds.

**Cause.** A single head is common to all heads, so it got no node.

**Fix.** Every head has a node, and the result is the edited file.

**Tests.** `crates/gannet-cli/tests/regressions/merge/merge_of_deletion_conflict_panics.py`.
