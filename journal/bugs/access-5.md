# Lowering or removing an admin undid that admin's removals

- **Found by** the independent tester of membership and erasure.
- **How it showed.** A stolen laptop that the relay had refused was a member again, with no report.
- **Cause.** The cutoff excludes revocations like any other operation, and only excluded files were listed.
- **Fix.** After a lowering, the device repeats the revocations that reach it before a remote holds the lower role. Later ones could be backdated by the former admin, and those of a removed admin could be a thief's, so they are not repeated: admins get the problem `excluded_revocation`. In those cases the target has access until an admin acts.
- **Test.** `crates/gannet-cli/tests/regressions/members/admin_demotion_undoes_synced_removal.py`, `crates/gannet-cli/tests/regressions/members/excluded_removal_is_repeated_or_reported.py`
- **Second fix.** A removal with the default cutoff repeats them as a lowering does, since a sync before the command would have kept them too. It uses its own cutoff, so a thief's excludes no work. After `--cutoff` or a removal by a recovery key they are only reported. `excluded_removal_is_repeated_or_reported.py --remove` expected the device to return; its former expectation is now that of `--theft`.
- **Its test.** `crates/gannet-cli/tests/regressions/members/admin_removal_readmits_removed_device.py`, `crates/gannet-cli/tests/regressions/members/repeated_removal_keeps_work.py`
