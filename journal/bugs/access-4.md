# An import that changed a role removed a person who had joined

- **Found by** the independent tester of membership and erasure.
- **How it showed.** Bob was removed, his files left every directory, and his link worked again.
- **Cause.** The invitation was replaced with an empty cutoff, and nothing handled the use that arrived later.
- **Fix.** The sync that brings the use grants the device the new role, widens the cutoff unless the role is lower, and ends the invitation. The directory also remembers such a device afterwards, which it did not. Pulling before an import was rejected, since it does not help offline. Cost: a second exchange in that sync.
- **Test.** `crates/gannet-cli/tests/regressions/members/import_promotion_removes_joined_member.py`, `crates/gannet-cli/tests/regressions/members/late_redeemer_stays_in_directory.py`
