# files2b-5: A half-written database is committed if its writer contains SQLite (open)

- **Found by** the third independent tester of working files, as a lead.
- **How it showed.** A Python process with `sqlite3` overwrote a database through `open(path, "r+b")`, and the colleague got a malformed one until the next commit.
- **Cause.** Its descriptor has the flags of a connection of SQLite before 3.31, so it counts as an idle connection.
- **Not fixed.** Counting it as a foreign writer would reopen [files2-3](files2-3.md), and would still commit the file after a pause of 2 s. No attempt was made at an integrity check of each snapshot, which would read the whole database and run its schema.
- **Test.** `crates/gannet-cli/tests/regressions/files/half_written_database_of_python_process_is_committed.py`, expected to fail
