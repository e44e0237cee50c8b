# access11-2: a member could not remove its own linked device after a role change

- **Found by** a review of release 0.4.0.
- **Cause.** A non-admin revokes only the grants that descend from the one with which it signs. A role change replaces its grant, or gives the linked device one of the admin's.
- **Fix.** A [removal](../removal-as-a-function.md) has authority over the devices that its author's key linked, through any role changes. Release 0.4.0 ignores that removal until an admin's sync has written a plain revocation.
- **Test.** `crates/gannet-cli/tests/regressions/members/linked_device_cannot_be_removed_after_role_change.py`
