# network5-1: A peer's rate limit applies to each connection (open)

**Found by** the independent tester of the second fixes to connections.

**Symptom.** Two daemons that dial or discover each other send twice the peer's `--upload-limit`.

**Cause.** `apply_peer_limits` gives the whole limit to the dialled and to the accepted connection.

**Not tried.** The connections of one peer must share one limiter.

**Test.** `crates/gannet-cli/tests/regressions/clients/peer_upload_limit_applies_per_connection.py`, expected to fail.
