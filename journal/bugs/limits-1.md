# limits-1: a corrupt version that 0.3.0 committed is reported as `safe` (open)

**Found by** a review of the journal, as a remainder of [input6-2](input6-2.md) and [input6-3](input6-3.md).

**Symptom.** Release 0.3.0 committed an edit or a rename on another writer's version with a false digest. After the upgrade, the author's verdict is `safe` and `verify` exits 0, although no other member can read that version.

**Cause.** The fixes check blocks when a commit reuses them. `status` and `verify` do not decrypt a version that is already committed. The author's next edit is stored correctly.

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/inputs/corrupt_version_of_0_3_0_is_reported_safe.py`.
