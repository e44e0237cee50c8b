# daemon2-4: `sync URL` started from nothing after each sync with the configured relay

- **Found by** the second independent tester of the daemon.
- **Showed.** An idle sync by URL took 395 kB for 1,000 files.
- **Cause.** The fix of [core2-2](core2-2.md) erased the checkpoint and the acknowledgements of an unconfigured relay.
- **Fix.** They stay, and the relay is listed in `unchecked_relays` in `repositories.json`. It counts for nothing, also if it is configured later, until a sync with it succeeds, which checks its cursor and its losses. `leave` drops that list, and so erases them. Format: one optional field.
- **Unchanged.** While the relay is unchecked, the status does not name it as the holder of an evicted file.
- **Tests.** `regressions/network/sync_by_url_offers_every_file_again.py`; `unchecked_relay_counts_only_after_its_next_sync.py` guards the fix of core2-2.
