# sim13-5: Power loss after an update that shrank a database looked like an edit

- **Found by** the directory simulation, in 1 of 600 seeds.
- **How it showed.** The file regained its former size, with unused pages at the end. The next commit published it as an edit, in conflict with any later update. No row was lost.
- **Cause.** In rollback mode SQLite truncates the file after the commit point, and does not flush that. Recovery removed such pages only while the update was still in the journal.
- **Fix.** The file is flushed after an update in place that shrinks it, and when recovery finds a committed update.
- **Test.** `testing/gannet-sim/tests/scenarios/crashes.txt`
