# A restored admin's import hid a used invitation

- **Found by** the independent tester of membership and erasure.
- **How it showed.** `organization remove` left the device a member.
- **Cause.** As access-3.
- **Fix.** As access-3: the credentials of concurrent device entries are all kept.
- **Test.** `crates/gannet-cli/tests/regressions/members/restored_admin_import_orphans_joined_device.py`
