# Retention released the latest edit of a long-offline device

- **Found by** the fixer of access, from a lead of the independent tester of membership and erasure.
- **How it showed.** After a `resolve`, `--versions 2` released the version that had just lost the conflict, and kept an older one.
- **Cause.** Versions are counted in the order of the log, in which an edit of an old state is early.
- **Fix.** A version that was superseded by the same operation as a counted one is kept too. Cost: more than `--versions` versions stay while the end of a conflict is among the latest.
- **Test.** `crates/gannet-cli/tests/regressions/purge/retention_releases_latest_offline_edit.py`
