# network4-3: `remote set` did not apply to an open accepted connection

**Found by** the independent tester of the network fixes.

**Symptom.** A transfer continued at the link's capacity after `--operations-only` or a rate limit.

**Cause.** The limits were read once, and operations-only after each exchange.

**Fix.** When a daemon reloads changed settings for a key, it closes that key's accepted connections, and the peer dials again. `gannet serve` does not reload, so its open connections keep their rate limits.

**Test.** `crates/gannet-cli/tests/regressions/daemon/remote_set_is_ignored_by_accepted_connection.py`
