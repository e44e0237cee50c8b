# A stale save from between two updates dropped a row with no notice

**Found by** the independent tester of the fixes of stale saves. The fix of [merge-3](merge-3.md) caused it.

**Symptom.** An editor loaded the file after one update, missed a second, and appended a row that differs from the second's in one cell. That row left the files with no notice.

**Cause.** The notice was computed against the oldest base, where the first update's row counted as proof that the save had seen the received rows.

**Fix.** It is also computed against the newest base since which the save lacks a record. The row is still replaced, as in [saves-1](saves-1.md).

**Test.** `saves/stale_save_after_two_updates_drops_row_silently.py`.
