# checks-3: No test covered a name lookup that outlasts `--timeout`

**Found by** the review of weakened checks.

**Symptom and cause.** The fix in [bugs-network.md](../bugs-network.md) came from reading, and had no test. The program is right, and is unchanged.

**Test.** `crates/gannet-cli/tests/regressions/network/blocked_name_lookup_delays_timeout.py` preloads a `getaddrinfo` that never returns. It fails if the lookup runs on the runtime's thread.
