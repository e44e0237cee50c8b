# Lowering or removing an admin undid that admin's removals

- **Found by** the independent tester of membership and erasure.
- **How it showed.** A stolen laptop that the relay had refused was a member again, with no report.
- **Cause.** The cutoff excludes revocations like any other operation, and only excluded files were listed.
- **Fix.** After a lowering, the device repeats the revocations that reach it before a remote holds the lower role. Later ones could be backdated by the former admin, and those of a removed admin could be a thief's, so they are not repeated: admins get the problem `excluded_revocation`. In those cases the target has access until an admin acts.
- **Test.** `crates/gannet-cli/tests/regressions/access/admin_demotion_undoes_synced_removal.py`, `crates/gannet-cli/tests/regressions/access/excluded_removal_is_repeated_or_reported.py`
- **Still open.** Removing an admin undoes that admin's concurrent removals, so the removed device reads later work. Expected to fail: `crates/gannet-cli/tests/regressions/access/admin_removal_readmits_removed_device.py`.
