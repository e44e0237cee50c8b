# access9-2: revoking a used link removes its known user

**Found by** the independent tester of organization access.

**How it showed.** Ann imports another role for Bob's open invitation. Bob joins and syncs a file. Alice receives both, revokes the used link and syncs. After Ann's sync Bob has no role and his file leaves the tree, also after `reconcile`. Repeating `invite revoke` returns both.

**Cause.** `block_invitation` also blocks a used invitation, so `admit_late_redeemers` skips the use that Ann's role change excluded. The file is also excluded without that block, because Ann cannot widen a cutoff after Alice's revocation.

**Fix.** `block_invitation` records no removal if any repository of the directory has a use of the link, and a repeated revocation ends the one that the first recorded. A wider cutoff of an invitation leaves a higher-ranked revocation in force if that keeps every use, where it used to fail with `CannotWiden`. So Ann's sync admits Bob with his file.

**Cost.** No format change, and no change of the membership rules. Ann's concurrent grant of a used link stays open until her sync has the use, as without the revocation.

**Test.** `crates/gannet-cli/tests/regressions/members/revoking_used_link_removes_known_member.py`
