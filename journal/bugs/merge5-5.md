# merge5-5: a deeper deletion hides the ancestor of a file that was renamed back

**Found by** the fourth independent tester of the merge fixes.

**Symptom.** One device renames a file and renames it back, while another deletes an older version of it. `resolve --merge` with a third device's offline edit then asks about each old record, or finds no common ancestor. Release 0.3.0 does the same.

**Cause.** `list_recreations` takes only the deepest deletion among the ancestors, instead of each one that no other follows.

**Open.** No fix was tried, for lack of time.

**Tests.** `crates/gannet-cli/tests/regressions/merge/deeper_deletion_hides_renamed_back_version.py`.
