# network4-4: Concurrent uploads exceeded the daily budget

**Found by** the independent tester of the network fixes.

**Symptom.** 6.1 to 8.4 MB at a budget of 5 MB, with six syncs.

**Cause.** The relay fetches from one connection at a time. The idle ones never read the shared record, so each sent more once the first had stopped.

**Fix.** Every connection with a budget reads the record between its saves, and saves after each 64th of the remainder. Six syncs now use under 5.1 MB. Cost: an idle connection with a budget reads one small file up to 4 times a second. Downloads in flight remain unbounded (clients-10).

**Test.** `crates/gannet-cli/tests/regressions/network/concurrent_uploads_exceed_daily_budget.py`
