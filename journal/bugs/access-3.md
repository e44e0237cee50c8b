# Each admin read its own version of a directory entry

- **Found by** the independent tester of membership and erasure.
- **How it showed.** After one concurrent change, an unrelated import undid a removal, and `organization remove` missed a device.
- **Cause.** Only the version that kept the path was read, and only that was superseded.
- **Fix.** All live versions are merged: the most restrictive counts, and a device keeps the credentials of all. A write supersedes all that it read, and the next import writes the merged value for 0.3.0. Device entries have a new optional field. Also fixes access-27.
- **Test.** `crates/gannet-cli/tests/regressions/access/directory_conflict_regrants_removed_person.py`, `crates/gannet-cli/tests/regressions/access/organization_remove_misses_other_admins_invitation.py`
- **Still open.** A grant that is concurrent with the role `none` in a group, or with an omission under `--replace`, stays through every sync. Expected to fail: `crates/gannet-cli/tests/regressions/access/concurrent_import_overrides_omission.py`, also with `--omission`.
