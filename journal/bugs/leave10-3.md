# leave10-3: A pending device link doubles the timeout of a sync (open)

**Found by** the independent tester of leave reports, purges and compaction.

**How it showed.** A laptop with a linked tablet created a repository offline. With an unresponsive relay, `sync --all --timeout 10` took 21 s.

**Cause.** `extend_links` gets the whole timeout, and `start_time` in `sync_repositories` is taken after it.

**Fix.** Not attempted. Giving the sync only the remaining timeout would repeat [leave10-1](leave10-1.md) for the sync itself: one unresponsive relay would leave no time for the repositories on other relays. That is from reading the code.

**Test.** `crates/gannet-cli/tests/regressions/members/link_extension_doubles_sync_timeout.py`
