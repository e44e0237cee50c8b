# A daemon with a full disk printed neither `complete` nor `stalled`

- **Found by** the independent tester of the fixes of completion and retries.
- **Showed.** `first_answer`, and then no event.
- **Cause.** The failed write ends the connection, and problems were examined only with a connected remote.
- **Fix.** The report of interrupted syncs (clients-5) covers it: `stalled` with `cannot_connect` after 10 s. A disk that fills after `complete`, during the same connection, is not tested.
- **Tests.** `regressions/daemon/full_disk_prints_neither_complete_nor_stalled.py`.
