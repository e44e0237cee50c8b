# power6-10: One failed `open` of a write-ahead log made a relay read-only

**Found by** the independent tester of power loss and disk faults.

**Symptom.** Every sync exited 3 with "block storage is full or has failed" until a restart.

**Cause.** SQLite retries a failed `open` of `-wal` or `-shm` read-only. The write connection was discarded only if the main file was read-only.

**Fix.** A transaction that cannot begin with `SQLITE_READONLY` discards the write connection too, and the idle read connections, which share its descriptor of `-shm`. That one write still fails.

**Tests.** `crates/gannet-cli/tests/regressions/faults/failed_open_of_index_log_makes_relay_read_only.py`
