# A compacted device refilled a wiped relay with one batch

- **Found by** the independent tester of the core.
- **Showed.** Exit status 0 or `complete` with most files not held.
- **Cause.** Roots that did not fit on the disk were not rebuilt, and were forgotten with no refusal.
- **Fix.** While a round changes the number of released roots that the remotes lack, the acknowledged blocks are dropped and the rest is offered again. Files that remain unheld give exit status 3, or `stalled`. Cost: each round offers all remaining roots. If not one file fits, a daemon tries again at its next connection or on "Sync now".
- **Tests.** `regressions/custody/compacted_refill_stops_early_with_status_0.py`, `regressions/custody/compacted_refill_needs_several_rounds.py`.
