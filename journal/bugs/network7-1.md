# network7-1: An older announcement replaced the HTTPS port of a clone's URL

**Found by** the independent tester of the network fixes. A regression of [clients2-16](clients2-16.md).

**Symptom.** The clone's invitations named the relay's former port, so `join` failed on a network that passes only HTTPS.

**Cause.** To a clone every announcement is new, and a link carries only the remote's first port.

**Fix.** After its sync, `clone` or `join` makes the port of its URL the first one again, as it was in 0.3.0. The announced ports are still tried.

**Limit.** A URL has no date, so one that is older than the announcement wins too. An announcement that arrives only in a later sync, as after an interrupted clone, still sets the first port. `remote set --url` corrects both.

**Test.** `crates/gannet-cli/tests/regressions/network/former_announcement_replaces_https_port_of_clone.py`, also with `--join`.
