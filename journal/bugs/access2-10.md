# An upgrade removed a member that 0.3.0 had added again

- **Found by** the independent tester of the membership fixes.
- **How it showed.** With over 16 heads, the new grant did not descend from the removal, and was revoked as concurrent.
- **Cause.** As access2-1.
- **Fix.** As access2-1. Still open: if 0.4.0 wrote the removal, and a 0.3.0 admin adds the device again with over 16 heads, the grant cannot be told from a concurrent one. The removal then wins, and the sync says so.
- **Test.** `crates/gannet-cli/tests/regressions/access/readd_by_0_3_0_with_many_heads_is_revoked.py`
