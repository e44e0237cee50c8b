# After `verify --repair`, a daemon stopped pushing

- **Found by** the independent tester of the core and of clients (clients-15).
- **Showed.** Saves were committed and not sent.
- **Cause.** Only a position above the last announced one was new, and the repaired history had fewer segments.
- **Fix.** The position is forgotten once the history no longer has the announced cursor.
- **Tests.** `regressions/custody/repaired_daemon_stops_pushing.py`, `regressions/custody/daemon_stops_pushing_after_repair.py`.
