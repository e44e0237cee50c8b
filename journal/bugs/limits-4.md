# limits-4: a coarsely rounded conversion of sorted CSV records merges with the old unit (open)

**Found by** a review of the journal, as a remainder of [merge2-6](merge2-6.md).

**Symptom.** Alice converted inches to whole centimetres and sorted the records. Bob's new record in inches was merged with no question.

**Cause.** Records that are unpaired and reordered are compared as multisets under one factor, with a tolerance of 5%. A wider tolerance would give more false conflicts ([files7-5](files7-5.md)).

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/merge/coarsely_rounded_conversion_merges.py`.

**Why it stays.** Every device computes the merge itself. A refusal where 0.4.0 merges would give one history a merged file on some devices and a conflict on others, and the next edit on 0.4.0 would end the question.
The author's device cannot help either: a plain edit records no lineage, and recording one changes how 0.4.0 joins runs of edits. It needs a version of the merge rules in the history. The same holds for the open parts of [merge-5](merge-5.md) and [known-B5](known-B5.md), which also lack any evidence that tells the two histories apart.
