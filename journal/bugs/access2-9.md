# An expiry removes a member after a relay loss that the admin cannot see

- **Found by** the independent tester of the membership fixes.
- **How it showed.** After a restore to a state that the inviter had synced, or for an admin that cloned after a wipe, a sync revoked an expired invitation that Bob had used in time. His files left every directory. 0.3.0 does the same.
- **Cause.** The admin sees a complete sync and an unused invitation, exactly as if nobody had joined.
- **Fix.** Not fixed, and no code was tried. Admitting a use that arrives after the revocation would trust a time that the link's holder chooses, and not revoking would let a dishonest relay admit a late use. `invite list` shows the use, and repeating `invite revoke` admits the device with its work.
- **Test.** `crates/gannet-cli/tests/regressions/access/expiry_after_relay_loss_removes_member.py`
