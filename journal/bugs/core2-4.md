# A request for an absent earlier version ended the `complete` events

- **Found by** the independent tester of the core.
- **Showed.** After one `cat --at`, the daemon never printed `complete` again.
- **Cause.** Any want withheld the event.
- **Fix.** Only selected current files that are missing withhold it (clients-5).
- **Tests.** `regressions/daemon/request_for_absent_version_ends_complete_events.py`.
