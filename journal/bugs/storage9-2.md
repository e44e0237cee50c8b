# storage9-2: `verify` passes an invalid version after a compaction

**Found by** the independent tester of 36419c19.

**How it showed** 0.3.0 commits an edit on forged blocks. After `compact --trust-relay`, `verify --repair` exits 0, `status` says `safe`, no sync commits the file again, and no member can read it.

**Cause** `compact_roots` skips the rebuild trial with `--trust-relay`, and `check_own_versions` skips a version whose blocks are incomplete.

**Fix** A compaction decrypts each version of which this device is a custodian before it drops the blocks. Those of an invalid version stay, so `verify` finds it.

**Cost** `compact` reads that content once more. It was not measured.

**Limit** [storage10-5](storage10-5.md) covers a version that an earlier release has compacted.

**Test** `crates/gannet-cli/tests/regressions/custody/verify_passes_compacted_invalid_version.py`
