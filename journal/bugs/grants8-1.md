# grants8-1: `invite revoke` leaves a link working after an import changed its role

- **Found by** the independent tester of the fixes of grants and imports.
- **How it showed.** The command printed "Revoked", the state stayed `open`, and `join` succeeded. 0.3.0 has it too.
- **Cause.** `revoke_invitation` sets `widen`, so `list_removal_targets` selects only the already revoked grant of the former role.
- **Fix.** If the key has both revoked and unrevoked grants, `revoke_invitation` revokes the latter first, which any admin that outranks them can do. It then widens the cutoffs only if a use is excluded. The automatic wider cutoff, which must leave the open grant, is unchanged.
- **Test.** `crates/gannet-cli/tests/regressions/members/revoked_invitation_with_changed_role_admits.py`.
