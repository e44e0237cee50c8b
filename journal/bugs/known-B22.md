# known-B22: `purge --keep-current` prevented a merge on the admin's device

**Found by** the independent tester of the known issues.

**Symptom.** The admin had a conflict that no sync ended, and the colleague a merge.

**Cause.** The purge erased the common ancestor after it had committed a copy of it.

**Fix.** A merge reads an absent version from another version with its digest.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purge_keep_current_prevents_merge.py`.
