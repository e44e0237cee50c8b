# A daemon wrote to the directory without end

- **Found by** the independent tester of the membership fixes.
- **How it showed.** About 100 operations a second, for a removal that its rank did not allow.
- **Cause.** `Plan::apply` recorded a withdrawal for keys that it had not revoked, and that write started the next pass.
- **Fix.** It records only the keys that it revoked.
- **Test.** `crates/gannet-cli/tests/regressions/members/daemon_writes_endlessly_for_unappliable_removal.py`
