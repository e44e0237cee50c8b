# access-1: `purge` never erased a version below an excluded edit

**Found by** the independent tester of access and purges.

**Symptom.** After a removal excluded v2 of v1, v2, v3, `purge` reported three released versions and v1 stayed readable. `--keep-current` committed v1 again as a live version.

**Cause.** Releases computed liveness a second time, and ignored what excluded changes supersede. The tree counts that if the excluded change is itself superseded.

**Fix.** `VersionCollector` applies the tree's rule, and the simulation compares the two. The purge reports the totals of the releases that it wrote. A version that a purge by 0.3.0 omitted is listed as `incomplete_purge` until its path is purged again.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purge_keeps_version_below_excluded_edit.py`, `purge_keep_current_revives_superseded_version.py`, `version_omitted_by_old_purge_is_not_reported.py`.
