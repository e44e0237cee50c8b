# upgrade6-9: `status` is `pending` for a file with an invitation link, which no sync commits (open)

- **Found by** the sixth independent tester of upgrades, and the seventh of membership, who also showed it for archives.
- **How it showed.** Each sync exits with 1 and names the file, while `status` advises a sync.
- **Cause.** Only a commit searches content for secrets, and it does not store its refusal.
- **Not fixed.** No fix was tried. `status` would have to read every new file, or the refusal would need a new record that ends with the invitation.
- **Test.** Expected to fail: `crates/gannet-cli/tests/regressions/operator/status_is_pending_for_file_with_invitation_link.py` and `access/status_is_pending_for_file_with_link.py`
