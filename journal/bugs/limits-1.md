# limits-1: a corrupt version that 0.3.0 committed is reported as `safe`

**Found by** a review of the journal, as a remainder of [input6-2](input6-2.md) and [input6-3](input6-3.md).

**Symptom.** Release 0.3.0 committed an edit or a rename on another writer's version with a false digest. After the upgrade, the author's verdict is `safe` and `verify` exits 0, although no other member can read that version.

**Cause.** The fixes check blocks when a commit reuses them. `status` and `verify` do not decrypt a version that is already committed. The author's next edit is stored correctly.

**Fix.** `verify` decrypts each current version that this device wrote and holds, fails for an invalid one, and records it. `status` then lists it as `invalid_version`. The next sync, or `verify --repair`, commits its working file again. The record names the operation, so that happens once.

Cost: `verify` reads and decrypts the device's own current content once more. It was not measured.

**Limits.** `status` says `safe` until the first `verify`, since it decrypts nothing ([storage9-8](storage9-8.md)). `verify` does not check superseded versions, or those that an earlier release compacted or evicted.

**Tests.** `crates/gannet-cli/tests/regressions/upgrades/corrupt_version_of_0_3_0_is_reported_safe.py` and `corrupt_version_of_0_3_0_is_not_stored_again.py` beside it.
