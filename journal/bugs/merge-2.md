# merge-2: `--at` used one version of a merged file (also page-9)

**Found by** the independent tester of merging.

**Symptom.** `restore --at`, `cat --at` and `diff --at` gave one surveyor's rows. A merged file that a restore replaced was in no entry of the history.

**Cause.** A rewound tree had no views, so the highest version got the name.

**Fix.** `get_tree_at` merges the concurrent versions of each path that the operation did not write. If an input is absent, reading the file fails and the next sync fetches it. A path that was in conflict is restored with its copies. A restore first records the view that it replaces. Cost: `--at` may have to repeat a merge.

**Tests.** `crates/gannet-cli/tests/regressions/merge/restore_at_ignores_merged_view.py`, `crates/gannet-workdir/src/tests/conflicts/restore.rs`.
