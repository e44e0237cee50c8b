# merge3-14: a small database stopped updating

**Found by** the second independent tester of the merge fixes.

**Symptom.** Every sync reported that its content does not match its stated digest.

**Cause.** The search for changed pages compared chunks by digest. The base of a delta has a placeholder digest, so two different bases of one chunk seemed equal.

**Fix.** Chunks are equal if their block ids or their known digests are. A stalled database is updated by the next sync.

**Tests.** `crates/gannet-cli/tests/regressions/databases/small_database_update_fails_digest_check_forever.py`.
