# access9-4: `invite revoke` leaves a concurrent grant to the link's user

**Found by** the independent tester of organization access.

**How it showed.** Eve uses Bob's link. Alice, who lacks the join, revokes the link. Ann, who has it, imports another repository for Bob, or runs `member role`. Eve keeps that grant after all syncs and `reconcile`.

**Cause.** Bob stays listed, so `remove_excluded_keys` plans no removal: it looks only at roles that are `None`, not at a blocked invitation. After `member role`, the planner takes Eve for Bob's device.

**Fix.** That of [access9-1](access9-1.md). The block of the invitation counts as the denial of its excluded user, so the revoker's sync ends the concurrent import's grants and the role changes.

**Cost.** A grant of 0.3.0 has no origin, and stays. If a repeated `invite revoke` admits the device after that sync, `organization restore --device` returns the ended grants.

**Test.** `crates/gannet-cli/tests/regressions/members/invite_revoke_leaves_concurrent_grant_of_unseen_join.py`
