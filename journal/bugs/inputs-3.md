# inputs-3, reports-11: a wrong clock made retention erase today's version

**Found by** the independent tester of bad inputs, and the review of earlier reports.

**Symptom.** A device whose clock was years behind edited a file. Seconds later, `retention set --days 90` released the version before that edit.

**Cause.** Retention compared the admin's clock with the time that the edit's author stated.

**Fix.** An admin device records its history's cursor once a day. The days must have passed both since the author's time and since the receipt. A step of the admin's own clock cannot be told from a pause, so the longest interval between receipts does not count, and a clock that goes back drops the later receipts. Cost: releases come one sync interval later. A new or upgraded admin device releases nothing by `--days` until that many days after its first sync. Admins write one small file per repository and day. Admin devices of 0.3.0 still trust the author.

**Tests.** `crates/gannet-cli/tests/regressions/inputs/retention_trusts_author_clock.py`, `reports/retention_uses_author_clock.py`, `inputs/retention_trusts_admin_clock.py`, and the tests in `crates/gannet/src/release/receipts.rs`.

**Repeated steps.** Two forward steps still released a version of today, because the second counted in full. Each interval now counts for at most a tenth of the period, or a day, so no period of 10 days or more passes in fewer than 11 steps. No rule can do without a bound: a device that is switched on once a day and one whose clock steps by a day at each start store the same bytes. Cost: an admin that syncs more rarely than that bound releases later. Test: `retention_trusts_admin_clock.py --two-steps`.

**Still open.** Each forward step of an admin's clock after the first shortens retention by up to a tenth of `--days`, so 11 steps release versions of today. Expected to fail: `crates/gannet-cli/tests/regressions/inputs/retention_trusts_repeated_clock_steps.py`.
