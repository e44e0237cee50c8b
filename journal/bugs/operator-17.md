# operator-17: A damaged record header failed every sync after a purge

**Found by** the independent tester of the operator's tools.

**Symptom.** Sync named a repair that found nothing.

**Cause.** Compaction required headers, which nothing else checked or repaired.

**Fix.** `verify`, the scrub and compaction rewrite the header of a block whose bytes match its id. A pack that fails no longer stops the compaction of the others. Cost: one small read per scrubbed block.

**Test.** `crates/gannet-cli/tests/regressions/custody/damaged_record_header_fails_every_sync.py`
