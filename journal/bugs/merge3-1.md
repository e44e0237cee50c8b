# merge3-1: ids from a merged file named other features after the next merge

**Found by** the second independent tester of the merge fixes.

**Symptom.** An id that was copied from a view changed when a late version arrived, with no question.

**Cause.** A merge checked the keys of its heads, and those of an earlier view belong to no head.

**Fix.** That of merge-5: the device records its view as a version, which makes it a head.

**Tests.** `crates/gannet-cli/tests/regressions/merge/ids_of_earlier_merge_are_renumbered_silently.py`.
