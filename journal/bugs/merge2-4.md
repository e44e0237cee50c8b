# merge2-4: a comma-separated file with `|` or `;` in each line was refused

**Found by** the independent tester of the merge fixes.

**Symptom.** One new record without that character gave two delimiters, and no merge.

**Cause.** The fix of reports-12 preferred any other delimiter that fitted as many records.

**Fix.** It replaces the comma only if it explains the commas: each is a decimal mark or precedes a space, and they give at most one more column. A tab always does. Versions are still examined separately, so records such as `1,2;3` remain ambiguous.

**Tests.** `crates/gannet-cli/tests/regressions/merge/comma_file_with_other_delimiter_in_cells_is_refused.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
