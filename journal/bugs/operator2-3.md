# operator2-3: An announced relay took the limits of a peer

**Found by** the independent tester of the operator's tools.

**Symptom.** 20 MB at a budget of 1 MB.

**Cause.** The limits came from the first remote, whatever its kind.

**Fix.** They are the lowest among the remotes with the same pin, or else among the relays, or else among the peers.

**Test.** `crates/gannet-cli/tests/regressions/network/announced_relay_has_no_budget.py`
