# A concurrent promotion made a removed device an admin

- **Found by** the independent tester of leads.
- **How it showed.** The removed device read later files.
- **Cause.** As access-6.
- **Fix.** As access-6.
- **Test.** `crates/gannet-cli/tests/regressions/members/concurrent_promotion_readmits_removed_device.py`
