# clients-12: `apply` of an open database released its locks

- **Found by** the independent tester of clients.
- **How it showed.** The version lacked the rows in the log. The next reader deleted the log, and later transactions were lost.
- **Cause.** `apply` opened and closed the file like any other.
- **Fix.** `SourceFile` keeps its descriptor while the process has another one, and reads a database together with its log, without a connection. It refuses an unfinished transaction in rollback mode.
- **Test.** `crates/gannet-cli/tests/regressions/library/bindings_apply_of_open_database_drops_its_locks.py`, `gannet-workdir tests::database_writers::source_file_has_the_rows_of_the_log_and_keeps_the_locks_of_its_process`, `gannet-workdir tests::database_writers::source_file_with_an_unfinished_transaction_is_refused`
