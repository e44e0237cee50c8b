# upgrade6-2: A database update that was killed on 0.3.0 was not recognized after the upgrade

- **Found by** the independent tester of upgrades and mixed fleets.
- **How it showed.** A feature that the user corrected before the upgrade existed in both forms on every device.
- **Cause.** 0.3.0 marks a committed update by deleting its slot. 0.4.0 renames the slot, and read both journals by its own rule.
- **Fix.** The journal has a new code for such a step. With the earlier code, a missing slot counts as an update, unless the database still has its old version.
- **Test.** `crates/gannet-cli/tests/regressions/upgrades/database_update_interrupted_on_0_3_0_doubles_feature.py`
