# An operations-only remote counted as a complete relay

- **Found by** the independent tester of clients and of the core (core-4).
- **Showed.** `complete` and exit status 0 while the relay for content was down.
- **Cause.** Three checks of whether one relay replaces another remote ignored `operations_only`.
- **Fix.** A relay replaces a remote that carries content only if it carries content too and is within its budget. `complete` follows the list of clients-5.
- **Tests.** `regressions/network/operations_only_remote_completes_the_sync.py`, `regressions/daemon/complete_without_held_content.py`.
