# Each admin read its own version of a directory entry

- **Found by** the independent tester of membership and erasure.
- **How it showed.** After one concurrent change, an unrelated import undid a removal, and `organization remove` missed a device.
- **Cause.** Only the version that kept the path was read, and only that was superseded.
- **Fix.** All live versions are merged: the most restrictive counts, and a device keeps the credentials of all. A write supersedes all that it read, and the next import writes the merged value for 0.3.0. Device entries have a new optional field. Also fixes access-27.
- **Test.** `crates/gannet-cli/tests/regressions/members/directory_conflict_regrants_removed_person.py`, `crates/gannet-cli/tests/regressions/members/organization_remove_misses_other_admins_invitation.py`
- **Second fix.** Nothing ordered a grant against the directory, so a grant that was concurrent with `none` looked like one that followed its undoing. An import, and an organization admin's `member add`, now state the directory's heads in the optional body 14. The author of a denying entry revokes a grant if it has those heads, they lack that entry, and the merged directory ends the role. This replaces the local list of applied removals. Cost: one operation per import and changed repository, which shows a relay the ids of the directory's heads. Grants of 0.3.0 state nothing, so after `none` or an omission they last until `reconcile`.
- **Its test.** `crates/gannet-cli/tests/regressions/members/concurrent_import_overrides_omission.py`, `crates/gannet-cli/tests/regressions/members/import_overrides_concurrent_grant.py`
- **Still open.** The last case above. Expected to fail: `crates/gannet-cli/tests/regressions/access/import_by_0_3_0_overrides_omission.py`.
- **Two histories.** (1) An admin on 0.3.0 grants Bob by an import that is concurrent with the omission. (2) It has seen the omission, and grants him deliberately with `member add` and the same name. Release 0.3.0 relates no grant to the directory's heads, so the repository has the same operation in both. Revoking such grants was tried, and caused [access2-7](access2-7.md), which is (2).

**Closed** with the end of support for the program of 0.3.0. With an admin on 0.4.0 the remaining script passed. It was deleted, and so was the guess about grants without an origin.
