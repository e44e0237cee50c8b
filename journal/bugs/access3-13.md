# access3-13: `restore PATH` silently restored nothing beside a pending version

**Found by** the independent tester of access and purge, with `cluster_load.py`.

**Symptom.** After `sync --no-content` and a committed deletion, `restore` printed "Restored 0 files" and exited with status 0.

**Cause.** A colleague's concurrent version kept the path in the tree, and `restore` ignored that it waited for content.

**Fix.** That of faults3-2: `restore` names the file and exits with status 3. The next sync brings the colleague's version; the deleted one needs `restore --at`.

**Test.** `crates/gannet-cli/tests/regressions/members/restore_ignores_deletion_beside_pending_version.py`
