# flush13-1: Power loss published an old version of another file

- **Found by** `gannet-check run --power-loss`, and reproduced on Btrfs. Release 0.4.0 did not have it.
- **How it showed.** One sync replaced a file, and the next only deleted another. After power loss the replaced version appeared everywhere as a conflict copy of the deleted file.
- **Cause.** Emptying the staging directory is not flushed, and every batch numbered its slots from 0. The old file came back in the slot of the removal, and recovery took it for a displaced edit.
- **Fix.** Each batch continues the slot numbers of the one before, so no journal names a slot that an earlier batch has filled.
- **Test.** `crates/gannet-cli/tests/regressions/faults/stale_slot_is_published_after_power_loss.py`
