# known-B21: devices with one history listed different conflicts

**Found by** the independent tester of the known issues.

**Symptom.** One device listed a conflict that had no edit.

**Cause.** The counts of a deletion's targets depended on the order of arrival.

**Fix.** The path's history decides, as in [merge-10](merge-10.md).

**Tests.** `crates/gannet-cli/tests/regressions/files/deletion_order_gives_different_conflicts.py`.
