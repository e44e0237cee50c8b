# Deciding a contest reported 0 excluded operations

- **Found by** the independent tester of membership and erasure.
- **How it showed.** All files of the device left, and the advised `--widen-cutoff` restored nothing.
- **Cause.** Only excluding the redemption ends a contest, and the counts were taken before that.
- **Fix.** The counts are true, `status` advises only `restore --at`, and `--widen-cutoff` is refused. Keeping the work would need another membership rule than that of 0.3.0.
- **Test.** `crates/gannet-cli/tests/regressions/access/contested_removal_excludes_work_reported_as_kept.py`
- **Still open.** The removed device's synced files leave the tree. Expected to fail: `crates/gannet-cli/tests/regressions/access/contested_removal_excludes_work_reported_as_kept.py --require-file`.
