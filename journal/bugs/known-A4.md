# known-A4: "Keep this version" dropped an uncommitted save

**Found by** the independent tester of the known issues.

**Symptom.** A save just before the click was in no file afterwards.

**Cause.** The page compared the versions before the library committed pending edits.

**Fix.** The library checks the compared versions under the directory's lock, and refuses without writing if one differs or has an uncommitted change.

**Tests.** `crates/gannet-cli/tests/regressions/files/keep_version_drops_uncommitted_save.py`, `crates/gannet-workdir/src/tests/conflicts/restore.rs`.
