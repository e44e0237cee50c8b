# merge3-4: one correction, a zero or empty cells hid a conversion

**Found by** the second independent tester of the merge fixes.

**Symptom.** Kilograms were appended to grams, with no question.

**Cause.** All sampled cells needed one factor, and the changes were counted against all rows.

**Fix.** Three quarters of them suffice, equal numbers are no change, and only cells that are neither empty nor zero count.

**Tests.** `crates/gannet-cli/tests/regressions/merge/converted_column_with_one_exception_merges.py`.
