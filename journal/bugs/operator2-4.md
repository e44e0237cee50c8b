# A reissued invitation joined only one repository after a move

- **Found by** the independent tester of the operator's fixes.
- **How it showed.** `join` asked the retired relay for the others.
- **Cause.** Their URLs are recorded when the invitation is created.
- **Fix.** `join` also asks the link's announced relays for them, and uses those that each repository has announced. Recording the URLs again would make an import quadratic in the invitations.
- **Test.** `crates/gannet-cli/tests/regressions/members/reissued_invitation_uses_retired_relay.py`
