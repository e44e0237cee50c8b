# files2b-5: A half-written database is committed if its writer contains SQLite (open)

- **Found by** the third independent tester of working files, as a lead.
- **How it showed.** A Python process with `sqlite3` overwrote a database through `open(path, "r+b")`, and the colleague got a malformed one until the next commit.
- **Cause.** Its descriptor has the flags of a connection of SQLite before 3.31, so it counts as an idle connection.
- **Not fixed.** Counting it as a foreign writer would reopen [files2-3](files2-3.md), and would still commit the file after a pause of 2 s.
- **An integrity check does not decide it.** In a trial with real SQLite files, half of a 300-row database was overwritten with an updated copy. The file passed `integrity_check`, and was byte for byte the one that a committed `UPDATE` of its first 133 rows gives. The descriptors and locks are those of an idle connection too, and that history must sync. A check would catch only the malformed mixtures, at the cost of running each database's schema and of never syncing a damaged one while it is open.
- **Test.** `crates/gannet-cli/tests/regressions/databases/half_written_database_of_python_process_is_committed.py`, expected to fail
