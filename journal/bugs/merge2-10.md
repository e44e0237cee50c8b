# merge2-10: a repeated line counted as moved text

**Found by** the independent tester of the merge fixes.

**Symptom.** Removing one YAML item and appending another blocked a concurrent append, because each had `status: open`.

**Cause.** The fix of leads-13 took any equal deleted and inserted line for a move.

**Fix.** A run of such lines is a move only if one of them is unique in the file. The second rule of leads-13 covers a section whose lines all repeat.

**Tests.** `crates/gannet-cli/tests/regressions/merge/repeated_line_counts_as_moved_text.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
