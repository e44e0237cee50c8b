# A contest winner's sync undid a concurrent removal by 0.3.0

- **Found by** the independent tester of the fourth membership fixes.
- **How it showed.** The removed device was a writer again, and read new work.
- **Cause.** The fix of access4-6 made the winner's sync confirm that device with a new grant. A removal by release 0.3.0 ends only the grants that it knew.
- **Fix.** That confirmation is undone. Cost: [access4-6](access4-6.md) is open again.
- **Test.** `crates/gannet-cli/tests/regressions/upgrades/contest_confirmation_overrides_removal_by_0_4_0.py`
