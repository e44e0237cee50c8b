# A daemon never adopted an announced relay for a bare repository

- **Found by** the independent tester of clients and of the core (core2-8).
- **Showed.** The device was cut off once the old relay was retired.
- **Cause.** Membership was maintained only for a repository with an open working directory.
- **Fix.** It is maintained for bare repositories too, also at the daemon's start.
- **Tests.** `regressions/network/bare_daemon_never_adopts_announced_relay.py`, `regressions/network/daemon_ignores_announced_relay_of_bare_repository.py`.
