# merge5-5: a deeper deletion hides the ancestor of a file that was renamed back

**Found by** the fourth independent tester of the merge fixes.

**Symptom.** One device renames a file and renames it back, while another deletes an older version of it. `resolve --merge` with a third device's offline edit then asks about each old record, or finds no common ancestor. Release 0.3.0 does the same.

**Cause.** `list_recreations` took only the deepest deletion among the ancestors, instead of each one that no other follows.

**Fix.** If the deepest deletion has no version with the new file's content, each less deep deletion counts too, if it deleted a later or a concurrent version of the same file. The link still needs equal content. Devices of 0.3.0 still list the conflict.

**Tests.** `crates/gannet-cli/tests/regressions/merge/deeper_deletion_hides_renamed_back_version.py`.
