# limits-12: another writer's invalid version makes `compact` fail (open)

**Found by** a review of the journal, as a remainder of [input6-3](input6-3.md).

**Symptom.** A writer's current version stated a file's digest with the root of other blocks. `compact` exited 1 and named the invalid block.

**Cause.** `compact` reads that root, and returns its error instead of skipping the file.

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/inputs/invalid_version_makes_compact_fail.py`.
