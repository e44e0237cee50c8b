# operator-11: Refilled blocks left copies that outlasted a purge

**Found by** the independent tester of the operator's tools.

**Symptom.** After an outage and a later purge, the returned volume kept half of the purged bytes, and `--repair` indexed them.

**Cause.** A refill removed the row of the offline copy without marking its pack for compaction.

**Fix.** It marks the pack, as does a scan that finds a second copy of a block. Copies that 0.3.0 left are found by one `--repair`.

**Test.** `crates/gannet-cli/tests/regressions/purge/purge_skips_copy_on_returned_volume.py`
