# An absent relay failed a sync that had no content to transfer

- **Found by** the independent tester of the fixes of completion and retries.
- **Showed.** Beside an operations-only relay, `sync` exited 3, after 25 s if the other relay was silent, although the verdict was `safe`.
- **Cause.** The fix of clients-6 decided by the settings alone whether one relay replaces another remote.
- **Fix.** The absent remote is awaited, and its failure is an error, only if content is wanted, or is held neither by it nor by a relay. Cost: that case may examine the current files.
- **Tests.** `regressions/network/absent_content_relay_fails_sync_without_content.py`. `regressions/network/sync_awaits_silent_content_relay_for_unheld_file.py` guards the wait that must remain.
