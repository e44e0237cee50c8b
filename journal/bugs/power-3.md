# power-3: After power loss a sync overwrote an uncommitted edit

- **Found by** the independent tester of power loss.
- **How it showed.** A reverted file was overwritten, deleted rows returned, and a user was in conflict with their own version.
- **Cause.** The operations were durable and the journal and records were not, so the records returned to the earlier base.
- **Fix.** A commit syncs its journal before the operations, and its records after them. Cost: two fsyncs per commit.
- **Test.** `crates/gannet-cli/tests/regressions/faults/edit_after_power_loss_is_overwritten.py`
