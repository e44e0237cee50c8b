# core-5: A flipped bit in the block index's log dropped committed versions

**Found by** the independent tester of the core.

**Symptom.** `verify` found nothing, the status was `safe`, and a version never reached the relay.

**Cause.** SQLite dropped the log from the damaged frame on. Nothing compared the index with the packs or the history.

**Fix.** Opening indexes the tails of packs that are longer than the index says, and the roots are then registered (operator-10).

**Test.** `crates/gannet-cli/tests/regressions/custody/block_index_rollback_is_undetected.py`, `crates/gannet-store/tests/registration.rs`
