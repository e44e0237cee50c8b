# An upgrade removed a member that 0.3.0 had added again

- **Found by** the independent tester of the membership fixes.
- **How it showed.** With over 16 heads, the new grant did not descend from the removal, and was revoked as concurrent.
- **Cause.** As access2-1.
- **Fix.** As access2-1. If 0.4.0 wrote the removal, a grant that repeats the role of the revoked one, which its author knew, shows that the author knew the removal too: no release repeats a member's role. With any role, a grant also counts as later if it seals an epoch that the remover started after the removal, in the same log. A removal starts one, every release seals the newest epochs in a grant, and their ids cannot be predicted. Cost: one segment read per grant that descends from no removal of its key and precedes none.
- **Test.** `crates/gannet-cli/tests/regressions/upgrades/readd_by_0_3_0_with_many_heads_is_revoked.py`, and beside it `readd_by_0_3_0_with_other_role_is_revoked.py`. `role_change_by_0_3_0_with_older_epoch_is_revoked.py` guards the other direction, and passed before too.
