# A killed and repeated import that changed an invitation's role ended its link

- **Found by** the independent tester of faults.
- **How it showed.** `join` refused the link that had been sent, and the repeated import printed another.
- **Cause.** The revocation and the new grant are two transactions. After the first, the invitation looked revoked by a user.
- **Fix.** The revocation is recorded as in power6-4, so the repeated import grants the same invitation again.
- **Test.** In `crates/gannet-cli/tests/regressions/`: `faults/interrupted_role_change_ends_invitation_link.py`.
