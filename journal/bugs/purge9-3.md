# purge9-3: A paused daemon connects to deliver the report of an offline `leave`

**Found by** the independent tester of purges and offline leaves.

**How it showed.** Alice leaves a repository offline, and pauses everything on the page. Her daemon still connects to the relay. That exchange also downloads the new operations of the repository that she has left: in one `sync --all` it moved 6.5 MB, while the command printed "received 0 operations (111 B)".

**Cause.** `GrantPoller` calls `send_leave_reports(|_| true, ..)` without regard to a pause. `exchange_as` exchanges operations in both directions, and its report is dropped.

**Fix.** The daemon sends no report while all repositories are paused, or all that have that remote. The exchange has a pull limit of 0, so it receives no operations; relays of 0.2.0 and 0.3.0 accept that. A repository that was left has no pause of its own, since nothing could resume it. Cost: the report waits for up to an hour after the pause ends.

**Test.** `crates/gannet-cli/tests/regressions/custody/report_of_offline_leave_ignores_pause.py`, and `custody/report_of_offline_leave_receives_no_operations.py`.
