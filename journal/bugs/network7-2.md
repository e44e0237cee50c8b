# network7-2: A daily budget adds traffic and time to a download over UDP (open)

**Found by** the independent tester of the network fixes. A cost of the fix of [clients-10](clients-10.md).

**Symptom.** At a round trip of 0.6 s, 880 kB no longer fit into a budget of 1 MB, and `sync` exits with 3 after 31 s. Without a budget they take 945 kB and 11 s. The tester measured up to 25% more bytes and 7 times the duration, with small budgets and long round trips.

**Cause.** The relay stops at the end of each grant, which the transport takes for the end of a transfer and protects with repair symbols. The link record shows 61 kB of them instead of 3 kB.

**Not fixed.** Larger grants raise the excess of concurrent connections by the same factor. A connection cannot take the whole budget as the only one, since another may start while that is in flight. A fix needs reservations in the shared record, or a way to tell the transport that a stream only pauses. Neither was attempted.

**Not undone.** Without grants, a `sync` beside a daemon spends twice the budget on a paid link. With them the budget holds, the status is true, and the transfer resumes on the next day or with a higher budget.

**Test.** `crates/gannet-cli/tests/regressions/network/budget_adds_traffic_to_download.py`, expected to fail.
