# reports-2: two deletions of a duplicate removed the record

**Found by** the independent tester of users' reports.

**Symptom.** Two users dropped the same duplicate, one of them also sorted, and no copy remained.

**Cause.** Each comparison took another of the equal records for the deleted one.

**Fix.** A version that deletes one of several equal records marks the others as retained. A concurrent deletion of one of those needs a choice.

**Tests.** `crates/gannet-cli/tests/regressions/merge/csv_concurrent_deduplication_deletes_record.py`.
