# clients2-2: `apply` of an open WAL database omitted its committed rows

- **Found by** the second independent tester of clients.
- **How it showed.** `gannet apply` exited with status 0 and the status was `safe`, but the version had 0 of 100 rows.
- **Cause.** Only the main file was read.
- **Fix.** That of [clients-12](clients-12.md): the file is read together with its log.
- **Test.** `crates/gannet-cli/tests/regressions/library/apply_of_wal_database_omits_committed_rows.py`
