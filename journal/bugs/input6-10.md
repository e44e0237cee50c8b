# A removed reader's `member add` blocked a colleague's key in the organization

- **Found by** the independent tester of hostile input.
- **How it showed.** The next import gave the colleague no repository, "because it was removed".
- **Cause.** `has_foreign_revocation` took a key whose only grant was beyond a cutoff for a stolen device.
- **Fix.** It ignores void grants (see input6-1), except an admin's invitation, whose seed that admin knows.
- **What remains.** A current reader's `member add` and `member remove` of a key give the same operations as the removal of its own stolen tablet, so that key is still blocked. So is one whose grant arrived before the cutoff did. A block that is already in the directory needs `organization restore --device`: nothing is granted by inference.
- **Test.** In `crates/gannet-cli/tests/regressions/`: `members/excluded_grant_blocks_key_in_organization.py`; `members/key_with_excluded_grant_stays_blocked.py` guards the other direction, and passed before too.
