# A log that was restarted after an update was not committed while open

**Found by** the independent tester of the fixes of stale saves. The fix of [files-19](files-19.md) caused it.

**Symptom.** Every sync deferred the log as still being written, until it outgrew the old file.

**Cause.** Any shorter file that lacked most old records counted as a half-written save.

**Fix.** Only a file that is empty, or consists mostly of an earlier version's records, counts so. A restarted log has new records.

**Test.** `merge/restarted_open_log_is_never_committed.py`.
