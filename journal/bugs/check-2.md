# check-2: Rows that were committed before a crashed transaction are not synced (open)

**Found by** `databases_and_shapefiles_stay_whole_under_kills_and_cuts` in CI, and in 2 of 334 repetitions. 0.3.0 syncs those rows.

**Symptom.** In rollback mode, an application commits rows, starts a transaction that writes the main file, and is killed before Gannet has read those rows.
The database is then skipped, with `needs_attention`, until the application opens it. No row is lost.

**Cause.** The fix of known-B13 rolls a journal back only if it is newer than the main file, or gives the recorded version. Here neither holds. known-B13.md records that as a cost.

**Not fixed.** A file that was copied over the database has the same times, counters and page count. Undoing known-B13 would mix the pages of two databases, which is worse.
An attempt to use the journal's pages that the transaction had not yet written failed, with real SQLite files. 7 of 79 journaled pages equalled those of the crashed file, but 73 equalled those of a corrected copy, which had the same change counter. Rolling that copy back reverted 100 of its rows, and the result passed `integrity_check`.

**No test of the content can work.** The crashed main file alone also passed `integrity_check`. In one history the transaction wrote it, and it must be rolled back. In another it is a committed database that was copied over the crashed one, and must be kept. Both leave the same bytes, inode and order of times. Only the length of the interval between the journal's last write and the file's differs, and a limit on that would turn a visible delay into silently mixed rows.

**The soak test** read the devices in order and stopped at the first that lacked a row, so it opened the crashed database only if that was on the first device. It now also opens a database that has a journal and that `status` lists as skipped.
A first version opened every database in each round, which a review rejected as hiding other stalls. The workload, seed, timeout and final assertions are unchanged, but the test no longer shows this bug, nor a journal that is refused wrongly. The failure in CI left no state, so its cause is inferred from two repetitions with the same symptom.

**Test.** `crates/gannet-cli/tests/regressions/databases/rows_before_crashed_transaction_are_not_synced.py`, expected to fail.
