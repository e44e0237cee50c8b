# Concurrent role changes gave an invitation two uses

- **Found by** a developer, from a lead of the tester of membership.
- **How it showed.** A second device joined with a used link, uncontested.
- **Cause.** Each admin granted its key again, and each grant has one use.
- **Fix.** A joining device uses all open grants of the key. An admin whose grant arrives later revokes it in that sync.
- **Test.** `crates/gannet-cli/tests/regressions/members/concurrent_role_imports_give_invitation_two_uses.py`
