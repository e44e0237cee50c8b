# operator-7: An unreadable volume stopped all volumes

**Found by** the independent tester of the operator's tools.

**Symptom.** After ENOTCONN on one volume, uploads failed, the metric vanished and the relay did not start.

**Cause.** An unexpected error from one marker failed the check of all volumes.

**Fix.** Such a volume is offline, with the cause in the log, provided that the data directory is readable, so that running out of file descriptors takes no volume offline. The scrub likewise logs and skips a block that it cannot read.

**Test.** `crates/gannet-cli/tests/regressions/relay/unreadable_volume_stops_all_volumes.py`, `crates/gannet-store/tests/blocks.rs`
