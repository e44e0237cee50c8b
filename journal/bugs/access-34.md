# A removed device printed invitations

- **Found by** a developer, from a lead of the tester of membership.
- **How it showed.** `invite create` and `device link` succeeded, and the link never worked.
- **Cause.** A removed device does not receive its revocation.
- **Fix.** They refuse a repository whose remotes have all reported the removal. A link to several repositories omits it.
- **Test.** `crates/gannet-cli/tests/regressions/members/removed_device_creates_invitation.py`
