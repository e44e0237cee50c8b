# files4-7: Deleting a copy of an open database committed that database

- **Found by** the fourth independent tester of working files.
- **How it showed.** A conflict, although the users took turns.
- **Cause.** A file whose metadata differed from its record counted as the target of a move, and a snapshot's size and mtime are not the main file's.
- **Fix.** A database counts as such a target only if its inode changed.
- **Test.** `crates/gannet-cli/tests/regressions/databases/deleting_copy_of_open_database_makes_conflict.py`
