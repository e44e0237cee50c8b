# core2-7: A compacted device never repaired a damaged delta

**Found by** the independent tester of the core.

**Symptom.** `verify` reported 0 errors, and after a relay wipe the file reached nobody.

**Cause.** Only complete roots were rechecked after damage, so the blocks that a compaction keeps never became a want.

**Fix.** On a version's custodian, `verify` and a failed rebuild for a remote check those blocks, and make the root damaged. It is then fetched, or committed again from the working file.

**Test.** `crates/gannet-cli/tests/regressions/custody/compacted_device_never_repairs_damaged_delta.py`
