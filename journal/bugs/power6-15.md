# power6-15: Power loss brought back `safe` after a relay had lost the work

**Found by** the independent tester of power loss and disk faults.

**Symptom.** A sync found that a restored relay lacked operations, and could not send them. After power loss, `status` said `safe`.

**Cause.** Checkpoints are only in `history.sqlite`, which is committed without an fsync. That is harmless only for one that advances.

**Fix.** The index is fsynced unless the new checkpoint certainly covers the stored one. Cost: one fsync after a reset, and after some checkpoints that replace acknowledged tips without covering the whole history.

A kill between that commit and its fsync left the withdrawal visible but not durable, and no later sync flushed it. An empty marker file now exists from before the commit until after the fsync. The next open, or a device's next transaction, fsyncs the index if it finds the marker. Cost: one `stat` for each of those.

**Limit.** Power loss before any later command restores the verdict from before the killed sync, which had reported nothing.

**Tests.** `crates/gannet-cli/tests/regressions/faults/power_loss_returns_withdrawn_held_status.py`, also with `--killed`
