# clients2-16: An announced relay's `https` port was dropped

**Found by** the independent tester of the clients.

**Symptom.** The member's remote stayed without the port, and `sync URL` ignored it too.

**Cause.** Only the token was taken from a URL with a known address.

**Fix.** An announcement sets the port, and that of `sync URL` takes precedence. The remote keeps its former ports and tries them too, and another service on one of them fails nothing. So a stolen admin device cannot cut members off from its removal. With 7 former ports, only `remote set --url` changes the port, and it clears them.

**Cost.** The registry has a further optional field, `former_https_ports`.

**Tests.** In `crates/gannet-cli/tests/regressions/clients/`: `announced_https_port_is_ignored.py`, `announced_change_of_https_port_is_ignored.py` and `announced_https_port_keeps_former_ports.py`.
