# `organization restore` granted nothing after two equal lowerings

- **Found by** the independent tester of the second membership fixes.
- **How it showed.** The device counted as removed outside the directory.
- **Cause.** The other admin's lowering revoked an earlier grant than the removal's target, so it was not attributed to the removal.
- **Fix.** The lowerings of every grant of the key are considered.
- **Test.** `crates/gannet-cli/tests/regressions/members/restore_has_no_effect_after_two_admins_lowered_role.py`
