# daemon2-3: Every sync with a peer offers again each file that it has not selected

- **Found by** the second independent tester of the daemon.
- **Showed.** An idle sync took 68 kB for 1,000 unselected files.
- **Cause.** The fix of [operator-9](operator-9.md) and [core2-3](core2-3.md) forgets a peer's declines at each sync.
- **Open.** No change was built. A decline expires when the peer's selection changes, which is local to the peer: after `pin` and without it, the peer sends the same cursor and the same `Checked`. Keeping declines while those are equal would bring back core2-3, where a selected file never arrives, which is worse than the traffic. A fix needs a new message that states a revision of the peer's selection, stored with the declines; peers of 0.3.0 would still get every offer.
- **Test.** `regressions/network/idle_sync_offers_every_declined_file_again.py`, expected to fail.
