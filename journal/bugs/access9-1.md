# access9-1: a revoked link admits a device through a concurrent import

**Found by** the independent tester of organization access.

**How it showed.** Ann imports another role for an open invitation while Alice runs `invite revoke`. Alice syncs, then Ann. Eve uses the link before Alice's next sync. She stays a member after all syncs and `reconcile`, and reads new work.

**Cause.** Eve redeems Ann's grant, which the revocation does not cover. The planner then takes her for the listed device, although the invitation is in `removed_keys`. Ann's sync does not end her own grant.

**Fix.** The planner takes a use of a blocked invitation for excluded, unless a user revoked that grant and kept the use, or added the device under the invitation's name. The revoker's sync removes the device and keeps its work. It spares a key with any grant that neither that use nor a concurrent import explains. The sync of the admin that granted the link again also ends that grant, once it has the block.

**Cost.** No format change. A device that uses the new grant before either of those syncs can read until the revoker's next one. The removal has no withdrawal, so no import undoes it: the device needs a new link, `member add`, or a repeated `invite revoke` and `organization restore --device`. A revocation by 0.3.0 writes no block.

**Test.** `crates/gannet-cli/tests/regressions/members/revoked_link_admits_device_through_concurrent_import.py`, and `user_of_revoked_link_can_be_admitted_again.py` beside it
