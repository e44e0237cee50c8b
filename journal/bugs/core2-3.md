# A compacted device never sent a file that a peer once declined

- **Found by** the independent tester of the core.
- **Showed.** The peer pinned the file, and every sync exited 0 without it.
- **Cause.** The decline was permanent, and only an offer starts a rebuild.
- **Fix.** See operator-9. A connected daemon offers it at its next hourly scan or on "Sync now".
- **Tests.** `regressions/custody/compacted_device_never_serves_file_that_peer_once_declined.py`.
