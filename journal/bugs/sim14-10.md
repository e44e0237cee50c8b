# sim14-10: An interrupted commit let a deletion supersede an unread update

- **Found by** the directory simulation, in 1 of 3,000 seeds.
- **How it showed.** The next commit deleted the file everywhere. A kill or one failed call sufficed. After power loss, a stale save also dropped the update.
- **Cause.** The proof ended before the record that it belongs to. The link or marker was removed before the record's removal was written, and a link before its marker was durable.
- **Fix.** After a refused deletion, the state is flushed before the proof goes. Markers are flushed before their links go. Cost: one flush each, only in a commit that finds an unread update deleted or replaced.
- **Limit.** On a disk that is too full for the marker, the link still goes first.
- **Test.** `testing/gannet-sim/tests/scenarios/crashes.txt`
