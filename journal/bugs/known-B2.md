# A stale save drops an update on `noatime`, after `compact`, or in a very large file (partly open)

**Found by** the project's own review of its limits, and shown on the real program by the independent tester of known limits.

**Symptom.** The update leaves every directory, and stays in the history.

**Cause.** There is no evidence to compare: no access time for an opaque file, no blocks of the earlier versions, or too many records.

**Fix.** Records take 8 bytes instead of 48, so 12 million are compared instead of 2 million. `compact` keeps the versions that the next save is compared with, and an update of a compacted file
that was read first stores the replaced version. Hashes of the changed records would take less space, but cannot tell a corrected row from a dropped one, so plain corrections would be doubled. Text above 128 MiB is streamed twice, and compared without the groups of lines that all versions share.
Cost: such a save reads each earlier base twice, and an updated file of up to 128 MiB that was read on this device keeps its blocks until it is saved or evicted.

A database above 128 MiB is compared with the [recorded changes](../update-changes.md) of its updates.

**Not fixed.** A stale save of another binary file above 128 MiB, or of text with over 12 million differing records, replaces the update with a notice. An opaque save on `noatime` replaces it without one:

| History | Bytes and times after the save |
|---|---|
| Alice opens Bob's update of a vault, and her save encrypts it anew | Random bytes, and the access time that the checkout set |
| Her program loaded the vault earlier, and saves | The same |

Keeping both versions, as 0.2.0 did, makes every turn of two users on such a mount a conflict.

**Tests.** In `known/`: `stale_save_of_large_csv_drops_rows.py`, `stale_save_above_size_limit_drops_rows.py`, `stale_csv_save_after_compaction_drops_rows.py` and `stale_save_after_update_of_compacted_file_drops_rows.py` pass. `stale_save_on_noatime_drops_update.py` is an expected failure.
