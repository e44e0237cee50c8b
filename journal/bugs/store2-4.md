# store2-4: A restore from a refreshed backup returned purged blocks

**Found by** the independent tester of the fixes to the block store and the relay.

**Symptom.** After a purge, a second backup and a restore, purged blocks took quota permanently.

**Cause.** `rsync` keeps a pack that the relay has deleted, but takes over the one that lost the manifests, so no erasure reached those blocks.

**Fix.** A relay truncates an emptied pack and keeps the file, which replaces the backup's copy. `rsync --delete` was rejected, since it empties the backup of an unmounted volume. Cost: one empty file per deleted pack. Backups still have the packs that an earlier release deleted.

**Test.** `crates/gannet-cli/tests/regressions/purge/restored_stale_packs_keep_purged_blocks.py`
