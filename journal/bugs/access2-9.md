# An expiry removes a member after a relay loss that the admin cannot see

- **Found by** the independent tester of the membership fixes.
- **How it showed.** After a restore to a state that the inviter had synced, or for an admin that cloned after a wipe, a sync revoked an expired invitation that Bob had used in time. His files left every directory. 0.3.0 does the same.
- **Cause.** The admin sees a complete sync and an unused invitation, exactly as if nobody had joined.
- **Rejected.** Admitting a use that arrives after the revocation would trust a time that the link's holder chooses, and not revoking would let a dishonest relay admit a late use. `invite list` shows the use, and repeating `invite revoke` admits the device with its work.
- **Fix.** Members record when a use arrives. If an automatic revocation, which now has a marker, excludes one that arrived before the expiry, a member of at least that role confirms it in the optional body 15, and the inviter or an admin widens the cutoff. The files are absent until those two have synced. A use that no such member received in time still needs `invite revoke`: its only evidence is a time that the link's holder chose. So does a revocation by 0.3.0.
- **Test.** `crates/gannet-cli/tests/regressions/members/expiry_after_relay_loss_removes_member.py`, `crates/gannet-cli/tests/regressions/members/revoked_invitation_is_not_reopened_by_witness.py`
- **Still open.** The last case above. Expected to fail: `crates/gannet-cli/tests/regressions/members/expiry_after_relay_loss_removes_member.py --no-witness`.
