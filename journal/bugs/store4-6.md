# A restored volume that was mounted late, or read-only at first, kept purged blocks

- **Found by:** the independent tester of the fixes in storage and restores.
- **How it showed:** purged ciphertext from a backup stayed on the relay's disk, also after a restart.
- **Cause:** a failed read, and a check that could not open the pack for writing, set the indexed length to the file's without a scan. Nothing scanned the pack later.
- **Fix:** a failed read scans a short pack as the check does, and a pack whose scan fails keeps its indexed length. Cost: that read waits for the scan, and each check reads the block index while such a pack is read-only. A short pack that is leased at that moment is still not scanned.
- **Test:** `purge/older_volume_mounted_after_start_keeps_purged_blocks.py`.
