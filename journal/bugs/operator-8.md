# operator-8: A purge during a volume outage was never completed

**Found by** the independent tester of the operator's tools.

**Symptom.** Purged blocks stayed indexed after the volume returned. `relay drop` did the same.

**Cause.** Manifests on the offline volume could not be read, yet the release was recorded as applied.

**Fix.** Erasure waits for the volume (operator-4), and a volume's return makes the releases due again. `relay drop` removes the rows of offline volumes too, whose packs are compacted when they return.

**Test.** `crates/gannet-cli/tests/regressions/purge/erasure_with_offline_volume_keeps_content.py`
