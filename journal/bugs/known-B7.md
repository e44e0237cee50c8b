# known-B7: An update shifted keys under an open database

- **Found by** the independent tester of known issues.
- **How it showed.** After a colleague imported a table again with one more row, a write by key marked the wrong bird as dead.
- **Cause.** Each row was compared only with the row that had its key, and neighbors shared most cells.
- **Fix.** The update also waits if a row moves to another row's key: whole, or by two identifying texts of one column. New rows that resemble the old ones remain indistinguishable from corrections. Cost: exchanging the contents of two rows waits until the database is closed.
- **Test.** `crates/gannet-cli/tests/regressions/databases/update_shifts_keys_under_open_database.py`, `gannet-workdir-rules keys::tests::only_an_update_that_may_give_a_key_to_another_row_is_reported`
