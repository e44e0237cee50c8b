# A concurrent role change readmitted a removed device

- **Found by** the independent tester of membership and erasure.
- **How it showed.** Bob read what was written after his removal, and the verdict was `safe`.
- **Cause.** A revocation names one grant, and a role change issues another.
- **Fix.** `OverriddenGrants` lists the active grants that are concurrent with a removal. Writers seal nothing to them, and admins revoke them after a sync or a bundle. `Membership::decide` is unchanged, so 0.3.0 computes the same members, and shares keys with the device until the revocation arrives. A new grant names the known revocations of its key as dependencies. A grant in another repository of an organization is revoked when the directory's removal by name arrives. Cost: a search of the history between a removal and a later grant of the same key, at each membership change. In a history of 0.3.0 with over 16 heads, a deliberate re-add may not name the removal, and must be repeated. Also fixes leads-1. access2-1 and access2-2 later narrowed which revocations have this effect, and who acts on the directory.
- **Test.** `crates/gannet-cli/tests/regressions/members/concurrent_demotion_readmits_removed_device.py`, `crates/gannet-cli/tests/regressions/members/concurrent_grants_lose_to_removal.py`, `crates/gannet-cli/tests/regressions/members/concurrent_import_loses_to_removal.py`
