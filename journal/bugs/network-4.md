# network-4: A loss between a link's check and its grant was not reported

**Found by** the independent tester of the core, as a lead.

**Symptom.** In the simulation, the relay was not refilled, and the device kept its acknowledgement until it reconnected.

**Cause.** `Invalidate` went only to links that had the repository granted.

**Fix.** A link that is older than the latest loss of a repository gets `Invalidate` with its grant. Cost: a needless round of offers if its `Check` had covered the loss.

**Test.** `loss_between_the_check_and_the_grant_is_refilled` in `crates/gannet-sync/tests/blocks/uploads.rs`
