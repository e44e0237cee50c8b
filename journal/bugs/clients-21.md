# clients-21: `--operations-only` did not apply when that peer dialled

**Found by** the independent tester of the clients.

**Symptom.** Blocks moved in both directions.

**Cause.** Accepted and discovered connections had default settings.

**Fix.** They take the setting and the rate limits from the remotes with the peer's key. Limits: a peer on the local network may still send the small blocks that follow its push, which are discarded, and these connections count toward no daily budget.

**Test.** `crates/gannet-cli/tests/regressions/network/operations_only_peer_transfers_blocks_when_it_dials.py`
