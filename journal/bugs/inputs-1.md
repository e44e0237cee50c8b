# inputs-1: A command rolled back an application's live transaction

- **Found by** the independent tester of unusual inputs.
- **How it showed.** After `gannet status` beside a writer without POSIX locks, the GeoPackage was malformed on every device.
- **Cause.** SQLite takes a journal without a lock for a crashed one. The read-only connection failed on it, and the retry was writable.
- **Fix.** Every connection goes through `Database::connect`, which opens none while a process has the journal open and nobody holds the write lock. An update checks again under its own lock, and waits for a descriptor that SQLite's own VFS did not open, and for the lock directory of `unix-dotfile`. Not detectable: a transaction without locks that has written no journal yet, and any writer where there are no leases.
- **Test.** `crates/gannet-cli/tests/regressions/databases/status_rolls_back_live_transaction.py`, `gannet-workdir tests::database_writers::transaction_without_locks_is_neither_rolled_back_nor_overwritten`
