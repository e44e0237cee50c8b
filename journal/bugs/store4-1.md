# A refused `resolve` filled the disk, and every later sync failed

- **Found by:** the independent tester of the fixes in storage and restores.
- **How it showed:** the other version exceeded the free space. After `resolve` was refused and the conflict had ended, each sync downloaded it again and exited with 1.
- **Cause:** the check of faults3-1 requested every absent version, and a request bypasses the check of free space.
- **Fix:** that check requests nothing (see store4-2). A version that does not fit is discarded with `apply`.
- **Test:** `relay/refused_resolve_fills_disk_permanently.py`.
