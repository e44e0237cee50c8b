# purge9-4: The report of an offline `leave` extends `sync --timeout`

**Found by** the independent tester of purges and offline leaves.

**How it showed.** While that report is due and the relay does not answer, `sync --all --timeout 8` takes 16 s. The excess is the lesser of the timeout and 10 s, at every such sync.

**Cause.** `sync_repositories` calls `send_leave_reports` after the sync with the whole timeout again, not with its remainder.

**Fix.** The report runs concurrently with the sync. The first fix gave it only the remaining timeout, which caused [leave10-1](leave10-1.md). A report was also retried forever at a remote that refuses it. Such a remote is now dropped at once if it answers that the device was removed, and otherwise at a refusal more than 30 days after the first, since an operator can undo a block or raise a quota.

**Lead.** `extend_links` also has the whole timeout, before the sync, while a linked device lacks a repository. That is [leave10-3](leave10-3.md).

**Test.** `crates/gannet-cli/tests/regressions/custody/report_of_offline_leave_exceeds_sync_timeout.py`, and `custody/refused_report_of_offline_leave_is_retried_forever.py`, also with `--blocked`.
