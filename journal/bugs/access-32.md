# access-32: A demoted device committed superseded versions again

- **Found by** the independent tester of access control.
- **How it showed.** A deleted file returned, and an edited one was in conflict.
- **Cause.** An excluded version counted as lost even if an effective change superseded it.
- **Fix.** Such versions are left out, and the commit waits for a complete exchange.
- **Test.** `crates/gannet-cli/tests/regressions/members/demoted_device_commits_superseded_versions_again.py`
