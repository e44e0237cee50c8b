# An upgrade removed members that 0.3.0 had kept

- **Found by** the independent tester of the membership fixes.
- **How it showed.** An admin's first sync revoked Bob and the member that he had added, and their synced files left every directory.
- **Cause.** The fix of access-6 applied to every revocation in the history, also where the team had since relied on the concurrent grant.
- **Fix.** A user's removal now has the zero id in its list of replaced revocations, which every release ignores, and only such a revocation overrides a concurrent grant. Any other is shown to admins as `excluded_revocation`. A separate marker operation worked too, but made later commits read more. Cost: 32 bytes per revocation, and a removal by a 0.3.0 admin loses to a concurrent grant, as it does under 0.3.0, until an admin repeats it. Also fixes access2-5 and access2-10.
- **Test.** `crates/gannet-cli/tests/regressions/upgrades/upgrade_excludes_work_of_member_that_0_3_0_kept.py`, `crates/gannet-cli/tests/regressions/upgrades/removal_by_0_3_0_with_concurrent_grant_is_reported.py`
