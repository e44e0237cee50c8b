# A removed linked device was given a new repository

- **Found by** the independent tester of membership and erasure.
- **How it showed.** `sync --all` made it an admin there.
- **Cause.** As known-A1.
- **Fix.** As known-A1.
- **Test.** `crates/gannet-cli/tests/regressions/members/link_is_extended_to_removed_device.py`
