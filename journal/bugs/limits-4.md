# limits-4: a coarsely rounded conversion of sorted CSV records merges with the old unit (open)

**Found by** a review of the journal, as a remainder of [merge2-6](merge2-6.md).

**Symptom.** Alice converted inches to whole centimetres and sorted the records. Bob's new record in inches was merged with no question.

**Cause.** Records that are unpaired and reordered are compared as multisets under one factor, with a tolerance of 5%. A wider tolerance would give more false conflicts ([files7-5](files7-5.md)).

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/merge/coarsely_rounded_conversion_merges.py`.
