# files3-5: A kill during a received rename made a private file readable

- **Found by** the third independent tester of working files.
- **How it showed.** 0600 became 0644.
- **Cause.** The denied permissions were stored at the end of the checkout.
- **Fix.** They are stored before its removals. Cost: a checkout with removals looks up each file that it writes once more.
- **Test.** `crates/gannet-cli/tests/regressions/files/kill_during_received_rename_widens_permissions.py`
