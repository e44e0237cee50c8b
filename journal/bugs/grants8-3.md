# grants8-3: An ended invitation survives an admin's removal (open)

- **Found by** the independent tester of the fixes of grants and imports.
- **How it showed.** Listing the person again gave the link that the removed admin's import had printed, and it admitted a device. 0.3.0 has it too.
- **Cause.** A withdrawn, unexpired invitation can be granted again, and the admin's removal records nothing about it. Blocking every unused seed at that removal should fix this and [grants8-2](grants8-2.md).
- **Fix.** None yet.
- **Test.** `crates/gannet-cli/tests/regressions/access/withdrawn_invitation_survives_admin_removal.py`, expected to fail.
