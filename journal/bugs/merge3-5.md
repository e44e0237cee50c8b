# merge3-5: a device that skipped a version of a CSV file refused a merge alone

**Found by** the second independent tester of the merge fixes.

**Symptom.** It listed a conflict and advised wrong ids.

**Cause.** It checked the live version in place of the absent one.

**Fix.** It fetches the absent version, unless that was released. Cost: the merge waits for it.

**Tests.** `crates/gannet-cli/tests/regressions/merge/absent_earlier_version_of_other_file_undoes_merge.py`.
