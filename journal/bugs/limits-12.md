# limits-12: another writer's invalid version makes `compact` fail

**Found by** a review of the journal, as a remainder of [input6-3](input6-3.md).

**Symptom.** A writer's current version stated a file's digest with the root of other blocks. `compact` exited 1 and named the invalid block.

**Cause.** `compact` reads that root, and returns its error instead of skipping the file.

**Fix.** `compact` keeps the blocks of that version and compacts the rest. The check of a compacted device's kept blocks no longer fails on such a version either. Cost: none.

**Test.** `crates/gannet-cli/tests/regressions/custody/invalid_version_makes_compact_fail.py`.
