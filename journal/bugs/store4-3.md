# A compacted device could not `resolve` without space for the discarded version

- **Found by:** the independent tester of the fixes in storage and restores.
- **How it showed:** status 3, "not on this device yet", although the copy was in the directory.
- **Cause:** the check of faults3-1 rebuilt the blocks of every version.
- **Fix:** the record of a working file suffices (see store4-2).
- **Test:** `custody/compacted_device_cannot_resolve_without_space.py`.
