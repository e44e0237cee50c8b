# sim14-6: Power loss during an update tore a database on simulated macOS

- **Found by** the directory simulation, in 1 of 2,000 seeds. No release has it.
- **How it showed.** The main file had a part of the checkpoint, and the write-ahead log was gone.
- **Cause.** A commit to a new log had begun to leave its flush to the checkpoint. SQLite then flushes the log fully, and its directory only into the drive's cache. The commit's own flush used to empty that cache.
- **Fix.** macOS keeps that flush.
- **Test.** `testing/gannet-sim/tests/scenarios/crashes.txt`
