# A stale save drops an update on `noatime`, after `compact`, or in a very large file (open)

**Found by** the project's own review of its limits, and shown on the real program by the independent tester of known limits.

**Symptom.** The update leaves every directory, and stays in the history.

**Cause.** There is no evidence to compare: no access time for an opaque file, no blocks of the earlier versions, or too many records.

**Done.** Records take 8 bytes instead of 48, so 12 million are compared instead of 2 million. A save that cannot be compared, for its size or for missing content, gets a notice with the command that returns the update.

**Not fixed.** Those saves still replace the update, and an opaque save on `noatime` has no notice. Left to try: storing the hashes of the changed records when `compact` drops a base, and a streaming comparison.
Keeping both versions whenever evidence is missing would turn every ordinary edit there into a conflict.

**Tests.** `known/stale_save_of_large_csv_drops_rows.py` passes. `known/stale_csv_save_after_compaction_drops_rows.py` and `known/stale_save_on_noatime_drops_update.py` are expected failures.
