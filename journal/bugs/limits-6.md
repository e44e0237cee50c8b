# limits-6: `whereis` counts an author that left while offline

**Found by** a review of the journal, as a remainder of [known-A7](known-A7.md).

**Symptom.** The author ran `leave --trust-relay` while the relay was down. `whereis --max-copies 1` on another device then omitted a file that only the relay has.

**Cause.** `leave` sends its report of evictions once, and no later sync delivers it. The manual says so.

**Fix.** `leave` records the former remotes in `activity.json` before it sends, and warns if it reaches none. The daemon, `sync --all`, and the `sync` of another repository on one of those remotes repeat the exchange until one succeeds, within the bounds of [purge9-3](purge9-3.md) and [purge9-4](purge9-4.md). A new clone or another `leave` ends that, so that the exchange publishes no abandoned work. Cost: the remotes' tokens stay in the home until then, and an unreachable one delays each such sync by up to 10 s. A device that never connects again can tell nobody: the other replicas then have the same bytes as if it had not left.

**Tests.** `crates/gannet-cli/tests/regressions/custody/whereis_names_author_after_offline_leave.py`, also with `--daemon` and `--other-repository`, and `custody/report_of_offline_leave_sends_no_abandoned_work.py`.
