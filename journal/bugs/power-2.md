# power-2: Power loss after a clone into a copy emptied every file everywhere

- **Found by** the independent tester of power loss.
- **How it showed.** 300 adopted photos had 0 bytes on every device.
- **Cause.** Adoption, the unchanged and adopted results of a commit, and `status` recorded files that nothing had flushed.
- **Fix.** All of them flush through `durability.rs` first. Cost: one flush per command that refreshes a record.
- **Test.** `crates/gannet-cli/tests/regressions/faults/adopted_copy_is_emptied_everywhere.py`, `gannet-workdir tests::durability::an_identical_copy_is_flushed_before_a_record_vouches_for_it`
