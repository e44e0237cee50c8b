# merge4-10: two edited notes counted as a converted column

**Found by** the third independent tester of the merge fixes.

**Symptom.** Rewriting the only two notes of a column prevented a merge. It was a regression.

**Cause.** The number of words was part of a value's notation, and a text without numbers was a notation too.

**Fix.** A sequence of words counts as one, and both notations need a number. Notes that are all rewritten from one pattern of several numbers to another still get the question. Counting empty cells again was rejected, since a sparse column of dates would mix notations silently.

**Tests.** `crates/gannet-cli/tests/regressions/merge/two_edited_notes_count_as_converted_column.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
