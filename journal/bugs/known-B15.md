# known-B15: A database patch overwrote a write through a mapping

- **Found by** the independent tester of known issues.
- **How it showed.** A store between the inspection and the patch was destroyed.
- **Cause.** The patch reused the inspection's hashes if the metadata was unchanged.
- **Fix.** The reuse is removed, and an update waits for a writer that is not SQLite. Cost: one more read of a database that has a log, under the write lock.
- **Test.** `crates/gannet-cli/tests/regressions/databases/mapped_write_is_overwritten_by_database_patch.py`
