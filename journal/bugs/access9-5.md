# access9-5: a repeated `invite revoke` returns the former role

**Found by** the independent tester of organization access.

**How it showed.** Bob joins as a writer. Alice, who lacks the join, imports the role reader and revokes the link. After a sync she repeats `invite revoke`, as the manual says, to admit him. He is a writer, and his new files count, until `reconcile`.

**Cause.** `revoke_invitation_grants` widens the cutoff of the invitation's former grant, which admits the use with that grant's role.

**Fix.** After the wider cutoff, `revoke_invitation` lowers each device that it admitted to the invitation's latest role, or to the role that the device had before or that the directory gives ([access10-3](access10-3.md)), if that is higher.

**Cost.** The work that the revoker holds at that time counts. After a kill between the two steps, `reconcile` lowers the role.

**Test.** `crates/gannet-cli/tests/regressions/members/repeated_invite_revoke_returns_former_role.py`
