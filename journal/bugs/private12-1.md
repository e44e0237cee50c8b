# private12-1: `evict` deleted a local ignore file that 0.4.0 had tracked

**Found by** the independent tester of [local ignore rules](../local-ignore-rules.md).

**How it showed** Release 0.4.0 commits a `.gannetignore.local`. After the upgrade, `evict` of its directory removed it, and the next sync sent the files that it ignored.

**Cause** Only a checkout left that name alone. Evictions and restores run their own tasks.

**Fix** `evict` keeps such a file, as it keeps a `.gannetignore`, and no task writes or removes one.

**Test** `crates/gannet-cli/tests/regressions/custody/evict_deletes_local_ignore_rules.py`
