# core-10: Daemons reconnected to a full relay without backoff

**Found by** the independent tester of the core.

**Symptom.** One daemon made 480 connections and sent 27 MB in 20 s.

**Cause.** Sent block bytes counted as progress, and each first flight streams some.

**Fix.** They do not count if the remote closed the connection with a failure. They still do after a cut, where a large upload advances without a receipt.

**Test.** `crates/gannet-cli/tests/regressions/relay/daemon_reconnects_without_backoff_to_full_relay.py`
