# A relay that no longer existed counted as a holder

- **Found by** the independent tester of the core.
- **Showed.** After `leave` and a clone from another relay, the verdict was `safe` and `evict` dropped the only local copy.
- **Cause.** The former relay's checkpoint looked like that of a relay that was synced with by URL, and no sync checked it.
- **Fix.** A sync with a configured relay withdraws what unconfigured relays have acknowledged, which also repairs existing homes. [daemon2-4](daemon2-4.md) keeps them, uncounted, for a later sync by URL.
- **Tests.** `regressions/custody/leave_keeps_acknowledgements_of_former_relay.py`.
