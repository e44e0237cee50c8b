# The daemon ignored content that another process stored

- **Found by** the independent tester of clients.
- **Showed.** Content from a bundle or from `sync PEER` was not uploaded.
- **Cause.** The daemon followed only the history's change counter.
- **Fix.** While a repository wants content and nothing is being downloaded, it follows the block store's cursor too.
- **Tests.** `regressions/daemon/daemon_ignores_content_stored_by_another_process.py`.
