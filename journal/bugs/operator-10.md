# operator-10: A lost block index went unreported

**Found by** the independent tester of the operator's tools.

**Symptom.** `verify` printed 0 errors, and an unpushed edit was never uploaded.

**Cause.** Losses were known only from the index that was lost, and opening ignored packs that it did not name.

**Fix.** Opening indexes such packs, and the history's roots are registered (operator-1). A root that this device wrote and that the index does not account for is unconfirmed: it counts as not held, `verify` reports it, and remotes are asked. It becomes damaged only when one lacks it, so evicted content is not fetched again. Cost: one `stat` per pack at each open.

**Test.** `crates/gannet-cli/tests/regressions/custody/lost_block_index_is_not_reported.py`, `crates/gannet-store/tests/registration.rs`
