# files-13: A database was committed while a copy overwrote it

- **Found by** the independent tester of working files.
- **How it showed.** During `rsync --inplace`, the other device got a file that was half old and half new.
- **Cause.** A snapshot relied on SQLite's lock, which such a writer ignores.
- **Fix.** `/proc` shows how each writer opened the file. A write-only descriptor defers the commit until it is closed, and any other that is not SQLite's gets the 2 seconds of an ordinary file. On every platform the metadata must not change during the copy. `quick_check` was rejected: a mixture can pass it. Cost: one pass over the user's descriptors for each read of a database that has a writer.
- **Test.** `crates/gannet-cli/tests/regressions/databases/database_copied_in_place_is_committed_corrupt.py`, `gannet-workdir tests::database_writers::database_is_neither_committed_nor_updated_while_a_copy_overwrites_it`
