# network5-1: A peer's rate limit applied to each connection

**Found by** the independent tester of the second fixes to connections.

**Symptom.** Two daemons that dial or discover each other sent twice the peer's `--upload-limit`, and likewise for `--download-limit`.

**Cause.** The dialled and the accepted connection each had their own throttle.

**Fix.** The connections of one process that have the same peer and limit share the time of the next transfer. Connections with different limits do not, since two addresses may be two links, and the slow one would halve the other. A `sync` beside a daemon is another process, and has its own upload limit.

**Test.** `crates/gannet-cli/tests/regressions/network/peer_upload_limit_applies_per_connection.py`. It now measures from before the files exist, so load cannot raise the rate.
