# leads-11: an equal insertion that one user corrected was doubled

**Found by** the independent tester of the leads.

**Symptom.** Both users added one record, one corrected it, and the merge had both forms.

**Cause.** One comparison covered the insertion and the correction.

**Fix.** If a version has the digest of an earlier version of a concurrent run, each row that it inserted needs a choice.

**Second fix.** If the files never were equal, the merge reads the intermediate versions of each head, and asks if a row once had the values of a concurrently inserted one. Two files that once were equal also get the question for a single equal row. Cost: up to 64 versions and 64 MiB for each head, if several heads inserted rows.

**Limit.** A merge waits for no intermediate version, since a peer or a bundle may never have it. The device of the user who corrected the row has them, as does any that needs them as delta bases.

**Tests.** `crates/gannet-cli/tests/regressions/saves/corrected_equal_insertion_is_duplicated.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
