# access-21: after a home restore, `purge` never erased a version

**Found by** the independent tester of access and purges.

**Symptom.** A device edited a file after its home was restored. A purge reported five released versions, and the fourth stayed readable.

**Cause.** `VersionCollector` assumed that a superseding operation is deeper than the version. The search for deltas and retention's count of latest versions assumed that order too.

**Fix.** It collects all changes first, and orders each operation after those that it supersedes.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purge_keeps_version_after_home_restore.py`.
