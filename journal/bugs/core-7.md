# A daemon did not fetch a file after space was freed

- **Found by** the independent tester of the core and of clients (clients-11).
- **Showed.** The file waited for the hourly scan.
- **Cause.** A file that does not fit has no want, and nothing computed the wants again.
- **Fix.** Such files are outstanding work. The wants are computed again at each connection, and after 1 s, doubling to 1 min, while connected.
- **Tests.** `regressions/daemon/daemon_ignores_freed_space.py`, `regressions/daemon/daemon_does_not_fetch_after_space_is_freed.py`.
