# files2-3: A database of SQLite 3.30 or older did not sync while it was open

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** A logger's database was "still being written" at each sync, and an idle connection blocked updates.
- **Cause.** The fixes of files-13 and inputs-1 recognized SQLite by `O_NOFOLLOW`, which it sets only since 3.31.
- **Fix.** A descriptor is also SQLite's if it holds SQLite's shared lock, or has `O_CLOEXEC` in a process that has SQLite's code. Cost: that process's executable may be read. A program with SQLite that edits a database's bytes through such a descriptor is taken for SQLite, as in 0.3.0. Requiring offset 0 as well failed: the real 3.30.1 uses `lseek`.
- **Test.** `crates/gannet-cli/tests/regressions/databases/database_of_older_sqlite_is_never_committed.py`
