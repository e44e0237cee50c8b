# private9-6: Status is pending for a refused database whose link is in its write-ahead log

**Found by** the independent tester of ignore rules and the search for secrets.

**How it showed** An application keeps a WAL database open, and inserts a link. Each sync refuses it, but `status` says "Waiting for a sync" and lists it as uncommitted.

**Cause** `search_change` reads only the main file, while the commit also reads the log.

**Fix** `status` searches a snapshot of a refused database, as a commit does.

**Cost** Each `status` copies a refused database that is open.

**Test** `crates/gannet-cli/tests/regressions/members/status_is_pending_for_link_in_write_ahead_log.py`
