# clients2-16: An announced relay's `https` port was dropped

**Found by** the independent tester of the clients.

**Symptom.** The member's remote stayed without the port, and `sync URL` ignored it too.

**Cause.** Only the token was taken from a URL with a known address.

**Fix.** An announcement sets the port if the remote has none, and that of `sync URL` takes precedence. An announcement never replaces a port, since a stolen admin device could then cut members off from its removal; a changed port needs `remote set --url`.

**Test.** `crates/gannet-cli/tests/regressions/clients/announced_https_port_is_ignored.py`

**Still open.** An announcement does not change a remote's existing `https=` port; each member needs `remote set --url`. Expected to fail: `crates/gannet-cli/tests/regressions/clients/announced_change_of_https_port_is_ignored.py`.
