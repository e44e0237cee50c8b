# A role change unlinked a person's devices

- **Found by** the independent tester of membership and erasure.
- **How it showed.** After Bob was lowered, removing him left his tablet reading.
- **Cause.** The new grant was issued by the admin, which counted as a membership in its own right.
- **Fix.** `RoleChanges` gives the new grant the link of the one that it replaces. A lowering is recognized by its revocation, also in existing histories. A promotion of a linked device writes the optional body 13. One that 0.3.0 wrote cannot be told from `member add`, so that device is only listed as staying.
- **Test.** `crates/gannet-cli/tests/regressions/members/role_change_unlinks_devices.py`, `crates/gannet-cli/tests/regressions/members/removal_covers_linked_devices.py`
- **Second fix.** `member add` without a name is a promotion in 0.4.0 too, so the two need not be told apart. `RoleChanges::load` takes a nameless grant for a promotion if its author knew a lower, unrevoked grant of the key. Removals, role changes and `member list` use it; the rule for concurrent grants, which has no keys to read names, does not.
- **Its test.** `crates/gannet-cli/tests/regressions/upgrades/device_promoted_by_0_3_0_stays_after_removal.py`
