# Removing an admin removed a member that it had invited again

- **Found by** the independent tester of the third membership fixes.
- **How it showed.** The sync repeated that admin's earlier removal, with a warning.
- **Cause.** The check for a later grant looked at its direct issuer, which was the invitation.
- **Fix.** It looks at the device that issued the invitation.
- **Test.** `crates/gannet-cli/tests/regressions/members/repeated_removal_ignores_rejoin_by_invitation.py`
