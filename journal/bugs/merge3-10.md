# merge3-10: ids in another file were missed in other spellings

**Found by** the second independent tester of the merge fixes.

**Symptom.** No question for `3.0`, `colony_id`, `nestid`, a title line or UTF-16.

**Cause.** The check used the reader of the merge, which is strict, and knew only plurals with a suffix.

**Fix.** It has a reader of its own, and knows those names.

**Tests.** `crates/gannet-cli/tests/regressions/merge/ids_in_other_file_with_other_spelling_are_missed.py`.
