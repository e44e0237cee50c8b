# clients-16: A daemon did not commit a file again after a readmission

- **Found by** the independent tester of the clients.
- **How it showed.** It printed `complete`, and the file stayed uncommitted.
- **Cause.** Only a single sync repeated its commit.
- **Fix.** The commit after an exchange, of core-8, runs in the daemon too.
- **Test.** `crates/gannet-cli/tests/regressions/members/daemon_does_not_commit_edits_after_readmission.py`
