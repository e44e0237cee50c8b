# clients-10: Each concurrent connection spent the whole daily budget (partly fixed)

**Found by** the independent tester of the clients.

**Symptom.** 9.7 MB at a budget of 5 MB, with two addresses of one relay, or `sync` beside a daemon.

**Cause.** Each connection tells the relay all that remains, and learned of the others' traffic only every 5 s.

**Fix.** The shared record is now written and read after each 64th of the budget (see also network4-4). At 1 MB/s, a sync beside a daemon used 5.1 MB instead of 7.6 MB.

**Still open.** The bytes in flight are not bounded, and on loopback they are the whole budget. Left to try: granting the budget in parts, which needs a control message that raises a connection's limit.

**Test.** `crates/gannet-cli/tests/regressions/clients/sync_beside_daemon_doubles_budget_on_slow_link.py` passes. `crates/gannet-cli/tests/regressions/clients/daily_budget_is_spent_once_per_connection.py` is expected to fail.
