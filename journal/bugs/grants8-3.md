# grants8-3: An ended invitation survives an admin's removal

- **Found by** the independent tester of the fixes of grants and imports.
- **How it showed.** Listing the person again gave the link that the removed admin's import had printed, and it admitted a device. 0.3.0 has it too.
- **Cause.** A withdrawn, unexpired invitation can be granted again, and the admin's removal records nothing about it.
- **Fix.** Before an admin's removal from the directory, the remover writes a `Block` for the key of each unused invitation. An import replaces such an invitation, and `reconcile` ends a concurrent grant of it. The block does not exclude a late use by a device that has already joined.
- **Cost.** One directory entry per unused invitation, once. A removal by release 0.3.0 writes no block, and `invite revoke` then ends a link for good.
- **Test.** `crates/gannet-cli/tests/regressions/members/withdrawn_invitation_survives_admin_removal.py`, and `admin_removal_replaces_ended_invitation.py` beside it.
