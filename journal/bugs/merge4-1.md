# merge4-1: an unrelated update disabled the check of copied ids

**Found by** the third independent tester of the merge fixes.

**Symptom.** An id in a CSV file named another feature, with no question, if the device had received another update of the GeoPackage after writing that file.

**Cause.** Only files at a later position than the held version were checked. The merge, too, ignored a file that was no deeper than the common version.

**Fix.** That of merge4-7: both check each file that the version does not descend from.

**Tests.** `crates/gannet-cli/tests/regressions/merge/intermediate_update_disables_check_of_copied_ids.py`.
