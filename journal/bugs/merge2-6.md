# merge2-6: converted columns merged with old units if the records were not paired

**Found by** the independent tester of the merge fixes.

**Symptom.** A colleague's centimetres were appended to millimetres, with no question.

**Cause.** Only paired records were examined, and a conversion of most cells prevents pairing.

**Fix.** The changed records are also compared by position, and their numbers as multisets under one exact factor. Cost: a comparison reads the changed records again.

**Limit.** A rounded conversion of records that are both unpaired and reordered is not detected.

**Tests.** `crates/gannet-cli/tests/regressions/merge/converted_csv_columns_merge_with_old_units.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.

**Still open.** If you convert and round most columns of a CSV file and also sort it, a colleague's record in the old units is merged with no question. Expected to fail: `crates/gannet-cli/tests/regressions/merge/rounded_conversion_of_sorted_records_merges.py`.
