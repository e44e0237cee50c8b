# access-9: removing a writer cancelled an approved purge

**Found by** the independent tester of access and purges.

**Symptom.** A stale admin removed a writer who had edited the purged file. Devices kept the earlier version, and every verdict was `safe`.

**Cause.** Each version's purge was bound to the edit that superseded it, and is void once that is excluded.

**Fix.** A purge is bound to the admin's own deletion or copy. Where it wrote neither, it can still become void, because replicas of 0.3.0 evaluate the same rule and the excluded edit may be a thief's. The versions of a void purge are then listed as `incomplete_purge` until their path is purged again. That includes purges that became void before the upgrade.

**Tests.** `crates/gannet-cli/tests/regressions/access/writer_removal_cancels_approved_purge.py`, `voided_purge_is_not_reported.py`.

**Still open.** The versions of a void purge are readable again. Expected to fail: `crates/gannet-cli/tests/regressions/access/voided_purge_is_not_reported.py --require-erasure`.
