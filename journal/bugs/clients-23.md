# A received change printed neither `synced` nor `complete`

- **Found by** the independent tester of clients.
- **Showed.** A script that waited for the event hung.
- **Cause.** A relay's `Update` did not count as an exchange.
- **Fix.** An update that makes both sides match does.
- **Tests.** `regressions/daemon/received_change_prints_no_events.py`.
