# After a relay wipe, a sync without content left the verdict `safe`

- **Found by** the independent tester of clients.
- **Showed** as `safe` after a relay was wiped and the device synced with `--no-content`, with an operations-only remote or over its budget. A colleague could not get the file.
- **Cause.** Acknowledgements of content expire through `Check` on the blocks lane, and such a connection did not attach that lane.
- **Fix.** Every connection of a device to a relay attaches the lane. Without content it is granted no repository, so it only checks, and the sync waits for the answer.
  Expiring on a reset of the history's cursor would have missed a relay that lost only blocks, and devices that had already pushed their operations again.
  Cost: two messages of under 40 bytes per connection, and such a sync opens the block index.
  It did not renew what it expired, which is [completion-1](completion-1.md).
- **Tests.** `regressions/network/relay_wipe_without_content_exchange_reports_held.py`, and `relay_block_loss_without_content_exchange_reports_held.py` for lost blocks and the daemon.
