# merge2-6: converted columns merged with old units if the records were not paired

**Found by** the independent tester of the merge fixes.

**Symptom.** A colleague's centimetres were appended to millimetres, with no question.

**Cause.** Only paired records were examined, and a conversion of most cells prevents pairing.

**Fix.** The changed records are also compared by position, and their numbers as multisets under one factor. A product may differ by the last decimal place of the new numbers, up to 5%, if there are fewer than twice as many new numbers as old ones. Cost: a comparison reads the changed records again, and a column whose numbers were all replaced by ones that happen to be such multiples needs a choice.

**Limit.** Coarser rounding, or rounding with that many new records, is not detected if the records are both unpaired and reordered.

**Tests.** `crates/gannet-cli/tests/regressions/merge/converted_csv_columns_merge_with_old_units.py`, in that directory `rounded_conversion_of_sorted_records_merges.py`, and `crates/gannet-merge/tests/merge/ambiguities.rs`.

The comparison of rounded numbers causes [files7-5](files7-5.md).
