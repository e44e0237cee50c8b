# `complete` after a failed commit or checkout

- **Found by** the independent tester of clients.
- **Showed.** The daemon printed `complete` with a file on no relay, or not checked out.
- **Cause.** The event meant only that the links were idle and nothing was wanted.
- **Fix.** `network/outstanding.rs` lists what is left whenever links and workers are idle: the latest result of each worker's steps, deferred files, and the status's unheld work. `complete` needs an empty list. A problem that lasts 10 s prints the new event `stalled`; so does a sync whose connections keep ending. Its name does not contain `complete`, which scripts may search for. Costs: two index reads per repository and sync, and a pass over the current files while a relay lacks a root. A repository that is paused, unmounted or without a relay now withholds `complete`.
- **Tests.** `regressions/daemon/complete_after_failed_commit_or_checkout.py`, `regressions/network/daemon_reports_why_complete_cannot_come.py`, `regressions/network/daemon_reports_a_relay_with_a_full_disk.py`, `regressions/merge/daemon_retries_a_merge_after_an_io_error.py`.
