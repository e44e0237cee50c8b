# `pushed` and `complete` with no relay

- **Found by** the independent tester of clients.
- **Showed.** A daemon whose only remote was a device printed both.
- **Cause.** A stage was reached once all remotes had reached it, whatever their kind.
- **Fix.** A daemon's `pushed` and `synced` need a relay, and `complete` follows the list of clients-5.
- **Tests.** `regressions/network/complete_without_any_relay.py`.
