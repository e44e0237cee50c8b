# files3-8: A database that grows in chunks gets conflicts although its users take turns (open)

- **Found by** the third independent tester of working files.
- **How it showed.** Closing it counted as an edit, and an idle connection blocked an update.
- **Cause.** A snapshot through a connection has the length of the page count, and one of the closed file that of the padded file.
- **Still open.** Cutting every snapshot to its page count would make each padded version that exists look edited on all devices, and would drop whatever a program keeps after the last page. It was not built.
- **A failed attempt** padded each snapshot to the main file's length. Closing the database was then no edit, but `--open` still failed, and a database without chunks got that conflict after a `VACUUM` in WAL mode, whose main file is longer too. The chunk size belongs to the application's connection, and is in no file.
- **Test.** `crates/gannet-cli/tests/regressions/databases/closing_preallocated_database_makes_conflict.py`
