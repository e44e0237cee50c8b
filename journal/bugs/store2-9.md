# store2-9: Indexing a pack allocated its holes

**Found by** the independent tester of the fixes to the block store and the relay.

**Symptom.** After a lost index, 8 kB of packs took 12 MB.

**Cause.** The last 64 MiB were written again in case their fsync had failed, holes included.

**Fix.** Only the intact records are written again. That read had also stopped the scan at a media error, which it otherwise skipped, so that compaction could free the skipped blocks. Each unreadable range now becomes dropped records, and is scanned again once it is readable.

**Test.** `crates/gannet-cli/tests/regressions/custody/index_rebuild_reallocates_freed_space.py`, and `--unindexed` of `purge/transient_read_error_lets_purge_erase_saved_versions.py`
