# network-1: A sync failed if a relay reported a loss as it ended

**Found by** an intermittent failure of `pack_lost_under_a_running_relay_is_refilled_without_a_read` (1 in about 270); see also [purge](../purge.md).

**Symptom.** `sync` reported `FilesNotHeld` and exited, for content that the relay held or that the device could have sent.

**Cause.** An `Invalidate` that arrived between the last check of the transfers and the end of the connection expired the acknowledgements, and nothing offered the roots again. No order of the steps closes that interval.

**Fix.** A sync that ends with unheld files after a reported loss is repeated, at most three times. Cost: one more connection in that case.

**Test.** `sync_renews_the_acknowledgements_that_expire_as_it_ends` in `crates/gannet/tests/network/late_loss.rs`, which failed in 4 of 4 runs without the fix.
