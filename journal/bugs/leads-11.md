# leads-11: an equal insertion that one user corrected was doubled

**Found by** the independent tester of the leads.

**Symptom.** Both users added one record, one corrected it, and the merge had both forms.

**Cause.** One comparison covered the insertion and the correction.

**Fix.** If a version has the digest of an earlier version of a concurrent run, each row that it inserted needs a choice.

**Still open.** If the two files never were equal, both forms are kept. Detecting that needs the content of every intermediate version, which devices do not fetch.

**Tests.** `crates/gannet-cli/tests/regressions/leads/corrected_equal_insertion_is_duplicated.py`.

**Test of what is open.** `crates/gannet-cli/tests/regressions/leads/corrected_equal_insertion_is_duplicated.py --unequal-files`.
