# restore2-4: a conflict with a purged ancestor blocked its directory

**Found by** the independent tester of the fixes of restore, purge and merged files.

**Symptom.** `purge --keep-current` and `restore --at` failed, and `ls --at` listed a merged file that never existed.

**Cause.** A released ancestor was treated like one that a sync can still fetch.

**Fix.** Versions whose ancestor is released are a conflict, in a purge and in an earlier tree.

**Tests.** `crates/gannet-cli/tests/regressions/purge/conflict_with_purged_ancestor_blocks_purge.py`.
