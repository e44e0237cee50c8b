# power6-11: A daemon never stored an acknowledgement whose write had failed

**Found by** the independent tester of power loss and disk faults.

**Symptom.** The status stayed `pending` while the connection lasted, although the relay had the content.

**Cause.** Nothing offered the root again. Likewise, an invalidation whose write had failed waited for an unrelated write, and its roots were not offered.

**Fix.** After such a failure the engine writes the pending invalidations and offers the unacknowledged roots again: at once, and then every 30 s while writes fail.

**Tests.** `crates/gannet-cli/tests/regressions/faults/failed_write_of_acknowledgement_stalls_daemon.py`, `crates/gannet-sync/tests/blocks/uploads.rs`
