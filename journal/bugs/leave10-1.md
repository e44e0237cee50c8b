# leave10-1: An unresponsive relay blocks the leave report to another relay

**Found by** the independent tester of leave reports, purges and compaction.

**How it showed.** After an offline `leave`, three runs of `sync --all --timeout 5` sent no report to its running relay, because the relay of another repository did not answer. `whereis --max-copies 1` still omitted a file that only the relay has.

**Cause.** Since e69f72d7 the report follows the sync and gets only the remaining timeout, which is zero whenever any remote uses all of it.

**Fix.** `sync` sends the reports on a second thread while it syncs, as the daemon does, so each has the whole timeout. Sending them first would let an unresponsive former remote use up the timeout of the sync. Cost: while a report is due, a sync can have two connections to one relay.

**Test.** `crates/gannet-cli/tests/regressions/custody/report_of_offline_leave_starves_behind_silent_remote.py`
