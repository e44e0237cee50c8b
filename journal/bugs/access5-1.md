# `member remove --all` on 0.3.0 left a device that a contest's winner had linked

- **Found by** the independent tester of the fourth membership fixes.
- **How it showed.** The removed admin's tablet stayed an admin, and read new work.
- **Cause.** The fix of access4-6 made the winner's sync confirm the tablet with a direct grant. Release 0.3.0 takes an admin's direct grant for an independent membership.
- **Fix.** That confirmation is undone. Cost: [access4-6](access4-6.md) was open again, until it got another fix.
- **Test.** `crates/gannet-cli/tests/regressions/upgrades/removal_by_0_4_0_leaves_device_linked_by_contest_winner.py`
