# storage-3: One read error of an index is reported as damage

**Found by** the independent tester of power loss and disk faults, as a lead.

**Symptom.** The command exits with 1, says "the store is damaged" and advises `verify --repair`. The repeated command works.

**Cause.** SQLite turns `EIO` from a read into `SQLITE_CORRUPT` (`unixRead`, `sqlite3VdbeExec`), and does not keep the error number for that code.

**Open.** An unreadable sector gives the same error, and must count as damage, since only the repair rebuilds that index. Telling the two apart needs a second read, and so a VFS of Gannet's own or queries that can all be repeated. Neither was attempted.

**Tests.** `crates/gannet-cli/tests/regressions/power/read_error_of_index_is_reported_as_damage.py`
