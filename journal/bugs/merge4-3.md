# merge4-3: new serial numbers counted as a converted column

**Found by** the third independent tester of the merge fixes.

**Symptom.** Removing most records and appending a range of numbers prevented a merge. It was a regression.

**Cause.** A range of integers has multiples of any few small numbers.

**Fix.** A factor counts only if it explains more of the numbers than adding a constant does. Requiring most new numbers to be multiples was rejected, since appended records would then hide a real conversion.

**Tests.** `crates/gannet-cli/tests/regressions/merge/new_serial_numbers_count_as_converted_column.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
