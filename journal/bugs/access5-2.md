# A contest winner's sync undid an admin's concurrent lowering

- **Found by** the independent tester of the fourth membership fixes.
- **How it showed.** A device that an admin had lowered to reader was an admin or a writer again.
- **Cause.** The fix of access4-6 made the winner's sync confirm that device with a new grant of its former role. The concurrent lowering revoked only the original grant.
- **Fix.** That confirmation is undone. Cost: [access4-6](access4-6.md) is open again.
- **Test.** `crates/gannet-cli/tests/regressions/members/contest_confirmation_overrides_lower_role.py`
