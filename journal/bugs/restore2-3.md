# restore2-3: re-created files made `status` quadratic

**Found by** the independent tester of the fixes of restore, purge and merged files.

**Symptom.** `status` took 11 s for 2,000 files that two users had deleted and one had created again.

**Cause.** Each path with a contested deletion decoded all operations that changed it, and those operations change every such path.

**Fix.** One pass decodes each of those operations once. Commits and checkouts, which need only the conflict copies, no longer examine deletions. `status` stays linear in the history of those paths.

**Tests.** `crates/gannet-cli/tests/regressions/merge/recreated_files_make_status_quadratic.py`.
