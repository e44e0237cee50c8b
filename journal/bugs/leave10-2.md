# leave10-2: A restored conflict copy is reported as disk damage (open)

**Found by** the independent tester of leave reports, purges and compaction.

**How it showed.** A compacted home was restored and synced once. After the next sync, which was offline, `status` said "Lost to disk damage" and `verify` exited with 1, although the working file and the relay had the version. If the relay loses its data after that one sync, record9-4 still shows.

**Cause.** `check_conflict_roots` (c2abd181) runs only before a sync, when the restored tree does not have the conflict yet. The second sync marks the root damaged, even with no network.

**Fix.** None yet.

**Test.** `crates/gannet-cli/tests/regressions/custody/restored_conflict_copy_is_reported_as_disk_damage.py`

Since the change feed it depends on a race: its two cases showed it in 28 and 25 of 30 runs.
