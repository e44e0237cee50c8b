# restore2-9: `restore . --at` swapped the sides of a conflict

**Found by** the independent tester of the fixes of restore, purge and merged files.

**Symptom.** A user got the colleague's version, and the conflict ended, although nothing had changed since the operation.

**Cause.** An earlier tree gave the name to the highest version, and the restore compared by name.

**Fix.** An earlier tree names a conflict as this device does, unless its operation wrote the path. A restore of a directory skips paths whose live versions are unchanged.

**Tests.** `crates/gannet-cli/tests/regressions/merge/restore_at_latest_operation_swaps_conflict.py`.
