# known-B14: A kill after a write of all pages caused a conflict

- **Found by** the independent tester of known issues.
- **How it showed.** The next edit was committed on the earlier version.
- **Cause.** SQLite's backup left no evidence of its commit.
- **Fix.** All pages are written through `sqlite_dbpage`, with the schema cookie of a patch, and the cookie is fsynced. Incremental auto-vacuum takes that path too, since SQLite's `autoVacuumCommit` moves no page in that mode. A first attempt truncated in the same statement that wrote the first page, which SQLite silently ignores. Cost: four more fsyncs for each update.
- **Test.** `crates/gannet-cli/tests/regressions/databases/kill_after_full_database_write_causes_conflict.py`, `gannet-workdir tests::database_writers::shrinking_update_truncates_the_file_and_is_detected_after_a_crash`
- **Second fix.** An update that ends full auto-vacuum and has free pages took the backup, since its commit would move pages. `PRAGMA auto_vacuum = INCREMENTAL` in the same transaction stops that, and the version's first page overwrites the setting. Tests: the script's variant `--auto-vacuum-change`, and `update_that_ends_full_auto_vacuum_keeps_the_free_pages`.
- **Limit.** The backup remains for a log above 64 MiB, whose pages an update does not hold in memory. A kill after it still causes the conflict.
