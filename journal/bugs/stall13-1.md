# stall13-1: A daemon left an earlier version unsent until its next connection

- **Found by** `gannet-check run --scenario transfers --power-loss`, once, with seed 1601. Four fleets with that seed and the next did not show it again, even before the fix.
- **How it showed.** The root was recorded as declined, and `status` reported it for 90 s. A `sync` then sent it at once.
- **Cause.** This race gives the same state, but no log shows that it occurred there. A relay reads a withdrawn root's state for an offer, and then reinstates the root. Its `Invalidate` overtakes the `Declined`,
  which the device stores afterwards. Only the next `Check` expires it. A `Held` could likewise outlast the loss of a block, so the device reported a damaged file as held for that connection.
- **Fix.** A replica repeats `Invalidate` behind each answer that it looked up before the loss.
- **Test.** `answer_that_a_loss_has_overtaken_does_not_end_the_offers_of_a_root`, which failed at seed 69.
