# last11-1: A skipped backup undoes each deletion or rename of its original

**Found by** the independent tester of a2dbd356, which introduced it.

**How it showed** Only retained rules ignore `field/private/`, which has a `cp -a` copy of a tracked file. Each sync restores the original after its deletion, with exit status 0 and no notice. After a rename of the file or its directory, every device has both paths.

**Cause** `apply_retained_rules` takes each skipped candidate with the name, size and modification time of a missing file for its move, even if an earlier commit saw both files.

**Fix.** [Received rules live in the directory](../local-ignore-rules.md). A tracked file stays at its old path only if its own inode entered a directory that they ignore.

**Test** `crates/gannet-cli/tests/regressions/ignore/private_backup_undoes_deletion.py`
