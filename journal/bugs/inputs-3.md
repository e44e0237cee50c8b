# inputs-3, reports-11: a wrong clock made retention erase today's version

**Found by** the independent tester of bad inputs, and the review of earlier reports.

**Symptom.** A device whose clock was years behind edited a file. Seconds later, `retention set --days 90` released the version before that edit.

**Cause.** Retention compared the admin's clock with the time that the edit's author stated.

**Fix.** An admin device records its history's cursor once a day. The days must have passed both since the author's time and since the receipt. A step of the admin's own clock cannot be told from a pause, so the longest interval between receipts does not count, and a clock that goes back drops the later receipts. Cost: releases come one sync interval later. A new or upgraded admin device releases nothing by `--days` until that many days after its first sync. Admins write one small file per repository and day. Admin devices of 0.3.0 still trust the author.

**Tests.** `crates/gannet-cli/tests/regressions/purge/retention_trusts_author_clock.py`, `purge/retention_uses_author_clock.py`, `purge/retention_trusts_admin_clock.py`, and the tests in `crates/gannet/src/release/receipts.rs`.

**Repeated steps.** Two forward steps still released a version of today, because the second counted in full. Each interval now counts for at most a tenth of the period, or a day, so no period of 10 days or more passes in fewer than 11 steps. No rule can do without a bound: a device that is switched on once a day and one whose clock steps by a day at each start store the same bytes. Cost: an admin that syncs more rarely than that bound releases later. Test: `retention_trusts_admin_clock.py --two-steps`.

**Steps within one boot.** Eleven steps still released versions of today. A receipt now has the boot's id and the uptime, which includes suspend and which setting the date does not change. Within one boot, an interval counts for no more than the uptime that passed. That only shortens intervals, so nothing is released earlier than before. The readings of Windows and macOS are compiled, but were not run on those systems. Cost: time in which a virtual machine is paused does not count. Test: `purge/retention_trusts_repeated_clock_steps.py`, also with `--daily`. `retention_trusts_admin_clock.py` simulated passing days by setting only the date, which is this bug's trigger, so it now advances the uptime too.

**Steps across restarts.** If the clock was further ahead after each of 11 restarts, versions of today were released.

**Two histories.** (1) An admin switches its device on every 10 days, runs one command and switches it off. (2) It does so 12 times in one hour, and the hardware clock gains 10 days at each start. Each run reads the same date, a new boot id, the same uptime and the same files, so every rule decides alike. In (1) the policy must release, and in (2) it must not. Counting only uptime would be safe, but in (1) would never release. The protocol carries no relay's time, and the test's repository has no relay.

**A second clock.** A responder's hello now has its Unix time in hours, which costs 3 bytes. A device stores, once per boot, when that boot began by this clock. The days must have passed by the uptime and those times too. A remote that lies forward leaves the earlier rule, and one that lies backward only delays. Other members' operations were rejected as the second clock: they bound the time from below only, so a quiet year before a receipt would count as time after it. Cost: history (1) without any remote counts only uptime. Tests: `purge/retention_trusts_clock_steps_across_restarts.py` and `purge/retention_counts_days_by_relay_clock.py`.
