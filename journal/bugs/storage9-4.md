# storage9-4: `gannet@root` commits a database that another user is overwriting

**Found by** the independent tester of 84f32375.

**How it showed** With the unit's capabilities, a sync commits a database that another user's process has half overwritten in place, and exits 0. A colleague's intact copy then fails `integrity_check`. With all of root's capabilities, the commit is deferred.

**Cause** The lease shows a writer, but without `CAP_SYS_PTRACE`, `find_writer_kind` cannot read that user's `/proc/PID/fd` links, and `find_foreign_writer` treats `None` as no foreign writer. The script passes once the unit has that capability.

**Fix** The unit has `CAP_SYS_PTRACE`.

**Cost** `gannet@root` can inspect other users' processes. Other users' instances have no capability.

**Limit** A writer that `/proc` does not show still counts as an SQLite connection, such as another user's process for a daemon that is not root's. Deferring for it would never commit a database that such a process keeps open.

**Test** `crates/gannet-cli/tests/regressions/databases/root_daemon_unit_commits_half_copied_database.py`
