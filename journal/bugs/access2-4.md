# Lowering an admin repeated a removal that it had undone

- **Found by** the independent tester of the membership fixes.
- **How it showed.** Bob, whom Ann had removed and added again, was removed by Alice's sync.
- **Cause.** Excluded revocations were repeated without regard to later grants of the key.
- **Fix.** One is not repeated if its author or an admin granted the key later. It is still shown in `status`.
- **Test.** `crates/gannet-cli/tests/regressions/members/repeated_revocation_removes_readded_member.py`, `crates/gannet-cli/tests/regressions/members/demotion_ends_invitation_whose_role_changed.py`
