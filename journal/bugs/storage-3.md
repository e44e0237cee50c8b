# storage-3: One read error of an index is reported as damage

**Found by** the independent tester of power loss and disk faults, as a lead.

**Symptom.** The command exits with 1, says "the store is damaged" and advises `verify --repair`. The repeated command works.

**Cause.** SQLite turns `EIO` from a read into `SQLITE_CORRUPT` (`unixRead`, `sqlite3VdbeExec`), and does not keep the error number for that code.

The history log had the same mistake.

**Fix.** A failed read of an index or of the log is repeated once, as that of a block already was. For the indexes, a VFS wraps SQLite's own and changes only `xRead`. Cost: a second read of an unreadable sector.

**Limit.** An error that lasts for both reads is reported as damage. It cannot be told from an unreadable sector, and only the repair rebuilds that index.

**Review.** An independent tester compared the VFS with SQLite's source, and found no defect in size, alignment, lifetime, closing or journal handling. About 550 single injected read errors caused no false report. On Windows the retry never runs, since `winRead` reports no corruption.

**Tests.** `crates/gannet-cli/tests/regressions/faults/read_error_of_index_is_reported_as_damage.py`, also with `--log`
