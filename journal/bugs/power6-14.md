# power6-14: Power loss after a sync made the next edit a needless conflict

- **Found by** the independent tester of power loss and disk faults.
- **How it showed.** After a sync that brought a version with the file's own content, the record lost its new base.
- **Cause.** A checkout that renamed no file did not fsync its records.
- **Fix.** It does if it has changed one. Cost: one fsync in such a checkout.
- **Test.** `crates/gannet-cli/tests/regressions/faults/power_loss_after_sync_makes_next_edit_conflict.py`
