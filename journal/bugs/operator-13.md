# Bundles alone never shared a new content key

- **Found by** the independent tester of the operator's tools.
- **How it showed.** A member that was added concurrently with a removal waited for its key permanently.
- **Cause.** Only a sync maintained the membership.
- **Fix.** `bundle create` and `bundle apply` do too.
- **Test.** `crates/gannet-cli/tests/regressions/bundles/bundles_never_share_rotated_key.py`
