# A role change unlinked a person's devices

- **Found by** the independent tester of membership and erasure.
- **How it showed.** After Bob was lowered, removing him left his tablet reading.
- **Cause.** The new grant was issued by the admin, which counted as a membership in its own right.
- **Fix.** `RoleChanges` gives the new grant the link of the one that it replaces. A lowering is recognized by its revocation, also in existing histories. A promotion of a linked device writes the optional body 13. One that 0.3.0 wrote cannot be told from `member add`, so that device is only listed as staying.
- **Test.** `crates/gannet-cli/tests/regressions/access/role_change_unlinks_devices.py`, `crates/gannet-cli/tests/regressions/access/removal_covers_linked_devices.py`
- **Still open.** A linked device that 0.3.0 promoted keeps its role after the removal. Expected to fail: `crates/gannet-cli/tests/regressions/access/device_promoted_by_0_3_0_stays_after_removal.py`.
