# access-18: retention released versions of a path that was edited and deleted concurrently

**Found by** the independent tester of access and purges.

**Symptom.** `conflicts` listed the path, and retention released its earlier versions.

**Cause.** Releases had their own definition of a conflict: two live versions with different digests.

**Fix.** Retention and a device's erasure also keep every path that the tree lists as a conflict.

**Tests.** `crates/gannet-cli/tests/regressions/purge/retention_releases_path_in_deletion_conflict.py`.
