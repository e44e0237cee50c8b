# "Also later ones" failed silently

- **Found by** the tester of the page, in Chromium.
- **How it showed.** A linked device got no later repository on a second relay, and none after "Remove from this repository".
- **Cause.** Both are by design: a device asks only its own relays, and one that any repository has removed gets nothing. The page promised otherwise.
- **Fix.** The link screen and the removal dialog state both conditions, and Members marks a device that has not shown that it has the repository. The device still does not learn of the second relay, which would need a new message.
- **Test.** `crates/gannet-cli/tests/regressions/page/later_repository_silently_not_shared.py`
