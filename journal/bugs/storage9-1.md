# storage9-1: `evict --trust-relay` deletes the only readable copy of an invalid version

**Found by** the independent tester of 36419c19.

**How it showed** 0.3.0 commits an edit on forged blocks (input6-2). After the upgrade, `evict PATH --trust-relay` prints "Freed 3.2 MB" and deletes the working file, also when `verify` has just reported that no member can read it. The relay is honest.

**Cause** `list_invalid_paths` (evict.rs) checks a version only if another root states its digest, and ignores the recorded invalid versions.

**Fix** `evict` keeps the working file of a recorded invalid version, and decrypts each version of which this device is a custodian. If that version is already compacted, the file must reproduce the dropped blocks.
`leave` checks the device's own current versions as `verify` does, and refuses for an invalid one. It records that version, so the next sync commits the file again.

**Cost** Both commands read that content once, also with `--dry-run`. It was not measured. `evict` also keeps a file whose valid, compacted version it does not reproduce.

**Limits** A database that an earlier release has compacted is not checked, nor is a working file whose version is superseded. `leave` does not check a compacted version, but it deletes no working file.

**Test** `crates/gannet-cli/tests/regressions/custody/evict_deletes_only_copy_of_invalid_version.py` and `leave_abandons_invalid_version.py` beside it
