# power-7: Power loss after an adoption published outdated files

- **Found by** the independent tester of power loss.
- **How it showed.** As power-6, and repeating `clone` did not help.
- **Cause.** The adopted records were not synced, while the setting that meant "adopted" was.
- **Fix.** Adoption syncs its records, and the flag of power-6 is in the same transaction.
- **Test.** `crates/gannet-cli/tests/regressions/faults/power_loss_in_clone_publishes_outdated_copy.py`
