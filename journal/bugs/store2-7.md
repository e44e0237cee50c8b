# store2-7: A restore switched back to the old copy of a moved default volume

**Found by** the independent tester of the fixes to the block store and the relay.

**Symptom.** The relay served only what `DATA/packs` had, and refused every upload.

**Cause.** With an empty index the default volume was registered last, and took the row of the configured volume with the same marker.

**Fix.** A configured path wins over the default one, also if it is mounted later.

**Test.** `crates/gannet-cli/tests/regressions/relay/moved_default_volume_takes_over_after_restore.py`, `crates/gannet-store/tests/registration.rs`
