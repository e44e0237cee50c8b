# restore2-9: `restore . --at` swapped the sides of a conflict

**Found by** the independent tester of the fixes of restore, purge and merged files.

**Symptom.** A user got the colleague's version, and the conflict ended, although nothing had changed since the operation.

**Cause.** An earlier tree gave the name to the highest version, and the restore compared by name.

**Fix.** `restore` and `diff` skip a path whose live versions are unchanged. A first attempt named the earlier tree as this device does, but an earlier tree must be the same on every device, as the library's `order` tests check.

**Tests.** `crates/gannet-cli/tests/regressions/restore/restore_at_latest_operation_swaps_conflict.py`.
