# clients-10: Each concurrent connection spent the whole daily budget

**Found by** the independent tester of the clients.

**Symptom.** 9.7 MB at a budget of 5 MB, with two addresses of one relay, or `sync` beside a daemon.

**Cause.** Each connection told the relay all that remained, and learned of the others' traffic only every 5 s.

**First fix.** The shared record is written and read after each 64th of the budget (see also network4-4). That left the bytes in flight unbounded, and on loopback they were the whole budget.

**Fix.** A connection is granted a 32nd of the budget at a time, in both directions. When half is used, it updates the shared record, and only then raises its limit with a further `Limits` message. So the bound does not depend on timing.

**Cost.** With a budget, content moves at most a 32nd of it, or 16 KiB, per round trip: about 1 MB/s for 20 MB at 600 ms. A download over UDP also takes more bytes ([network7-2](network7-2.md)). A relay of 0.3.0 keeps the first `Limits`, which still states all that remains, so concurrent downloads from it can exceed the budget as before.

**Tests.** In `crates/gannet-cli/tests/regressions/clients/`: `daily_budget_is_spent_once_per_connection.py` and `sync_beside_daemon_doubles_budget_on_slow_link.py`. `budget_permits_transfer_of_many_grants.py` checks that the parts stall nothing.

The first script's variant `--upload` also passed without the grants, and was removed. No test shows that uploads need them.
