# A daemon never shared the content keys of a bare repository

- **Found by** the independent tester of clients.
- **Showed.** A member stayed at `waiting_for_key`.
- **Cause.** That of clients2-3.
- **Fix.** That of clients2-3.
- **Tests.** `regressions/daemon/bare_daemon_never_shares_content_keys.py`.
