# An upgrade removed a member that 0.3.0 had added again

- **Found by** the independent tester of the membership fixes.
- **How it showed.** With over 16 heads, the new grant did not descend from the removal, and was revoked as concurrent.
- **Cause.** As access2-1.
- **Fix.** As access2-1. If 0.4.0 wrote the removal, a grant that repeats the role of the revoked one, which its author knew, shows that the author knew the removal too: no release repeats a member's role. With another role, it has the same bytes as a concurrent role change, so the removal wins, and the sync says so.
- **Test.** `crates/gannet-cli/tests/regressions/access/readd_by_0_3_0_with_many_heads_is_revoked.py`
- **Still open.** In a busy repository, a sync removes a member, with their new files, whom an admin on 0.3.0 added again with another role. Expected to fail: `crates/gannet-cli/tests/regressions/access/readd_by_0_3_0_with_other_role_is_revoked.py`.
