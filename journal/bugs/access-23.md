# `--widen-cutoff` removed a current member

- **Found by** the independent tester of membership and erasure.
- **How it showed.** With `--all` it removed Bob wherever he had no cutoff.
- **Cause.** Without a revoked grant, the plan took the current ones.
- **Fix.** Such a device is skipped, or refused in a single repository.
- **Test.** `crates/gannet-cli/tests/regressions/members/widen_cutoff_removes_current_member.py`
