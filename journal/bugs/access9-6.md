# access9-6: an import does not lower a device whose join is excluded elsewhere

**Found by** the independent tester of organization access.

**How it showed.** Bob joins birds. Ann, who has the join, gives him seals as a writer. Alice, who lacks it, imports `none` for birds. After all syncs, importing reader for seals prints a new link and leaves his device a writer, also after `reconcile`. Seed 213 of `organization_load.py` shows the same state.

**Cause.** The device is in `excluded_redeemers`, so it is no key of Bob. `remove_excluded_keys` applies only roles that are `None` to it, and never a lower one.

**Fix.** `remove_excluded_keys` also plans a lower role for such a device, under the conditions of a removal.

**Cost.** None. The device still gets no higher role until it uses the new link, or a sync admits its use. Seed 213 of `organization_load.py` still fails for that: [leads-access](../leads-access.md).

**Test.** `crates/gannet-cli/tests/regressions/members/import_does_not_lower_device_with_excluded_join.py`
