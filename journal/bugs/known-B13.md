# known-B13: A sync rolled another database's hot journal into a file

- **Found by** the independent tester of known issues.
- **How it showed.** Every device got a mixture of old and new rows that passed `integrity_check`.
- **Cause.** Only the page count or the change counter paired a journal with its file, and copies of one database agree in both.
- **Fix.** A hot journal is rolled back only if the file has not changed since the journal was written, or if the result is the recorded version. Otherwise the status lists it. A first attempt compared with the journal's ctime, which SQLite changes whenever root opens it. Cost: after a crash in a commit that followed unsynced transactions, the user must open the database in its application.
- **Test.** `crates/gannet-cli/tests/regressions/databases/foreign_hot_journal_is_rolled_into_database.py`, `gannet-workdir tests::database_writers::hot_journal_is_rolled_back_only_if_that_restores_the_recorded_version`

Without leases, the check of a journal meets a running transaction's lock. The first version reported that as a refusal of the file system, which
`an_open_transaction_is_not_committed_and_blocks_the_update` showed under Wine. It is now reported as a locked database.
