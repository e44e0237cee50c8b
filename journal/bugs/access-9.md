# access-9: removing a writer cancelled an approved purge

**Found by** the independent tester of access and purges.

**Symptom.** A stale admin removed a writer who had edited the purged file. Devices kept the earlier version, and every verdict was `safe`.

**Cause.** Each version's purge was bound to the edit that superseded it, and is void once that is excluded.

**Fix.** A purge is bound to the admin's own deletion or copy. Where it wrote neither, it can still become void, because replicas of 0.3.0 evaluate the same rule and the excluded edit may be a thief's. The versions of a void purge are then listed as `incomplete_purge` until their path is purged again. That includes purges that became void before the upgrade.

**Tests.** `crates/gannet-cli/tests/regressions/purge/writer_removal_cancels_approved_purge.py`, `voided_purge_is_not_reported.py`.

**Second fix.** A purge without its own deletion or copy is written once for each log with an edit of the version or its last successor, and holds while any of them is effective. Replicas of 0.3.0 evaluate that unchanged. Cost: up to one more purge operation per such log, and `release list` counts a version under each. A purge still becomes void, and listed, if removals exclude the latest named edit of all those logs. Test: `voided_purge_is_not_reported.py --require-erasure`.

**Still open.** Concurrent removals of all who edited a file cancel an approved `purge --keep-current`; the content is readable again until the purge is repeated. Expected to fail: `crates/gannet-cli/tests/regressions/purge/two_removals_cancel_approved_purge.py`.

**Two histories.** (1) Two honest writers edit the file, and are removed concurrently. (2) Two stolen devices replace the file, and an honest admin's `purge --keep-current` releases the real version. The operations are the same. In (2) the removals make the purged version current again, so erasing it would destroy the only good one.
