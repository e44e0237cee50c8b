# Automatic revocations overrode a deliberate `member add`

- **Found by** the independent tester of the membership fixes.
- **How it showed.** A member whom nobody had removed lost its role and its files.
- **Cause.** The revocations of `--widen-cutoff` and of the automatic repairs counted as removals.
- **Fix.** As access2-1: they have no marker.
- **Test.** `crates/gannet-cli/tests/regressions/members/widen_cutoff_overrides_concurrent_member_add.py`, `crates/gannet-cli/tests/regressions/members/automatic_revocation_overrides_readd.py`
