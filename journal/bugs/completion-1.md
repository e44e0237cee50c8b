# After an erasure at a relay, a device that synced without content stayed `pending`

- **Found by** three purge process tests, after the fix of [clients-7](clients-7.md). It was never released.
- **Showed** as `pending` after every `sync --no-content`, with an operations-only remote or over the budget, although the relay held all the device's work. 0.3.0 said `safe`.
- **Cause.** A loss at a relay, an erasure included, expires all acknowledgements of the repository. Only offers renewed them, and a sync without content made none.
- **Fix.** Such a sync names its unacknowledged roots in `ShortOffer`s, which a relay answers without requesting a block. No message is new, so relays of 0.3.0 answer too.
  A first attempt added a sync with content to the tests. A review found the tests right, and that change is reverted.
  Cost: while a device has content that the relay has not acknowledged, a sync without content takes one more round trip and 4 bytes per root.
  Unless that connection has reported a loss, it stops once 256 roots in a row are missing, so a backlog costs about 1 kB per repository.
  Limits: roots behind such a run, and any root at a relay of 0.2.0, stay `pending` until a sync with content.
- **Tests.** `regressions/purge/erasure_leaves_sync_without_content_pending.py`, the `probe_` tests in gannet-sync's `short_offers.rs`, and the purge process tests.
