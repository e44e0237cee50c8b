# merge3-8: a file that was renamed back had no ancestor

**Found by** the second independent tester of the merge fixes.

**Symptom.** An offline edit could never be merged with it.

**Cause.** Its version supersedes nothing.

**Fix.** That of merge-12. For a merged file, the view of the deleted versions is computed and compared.

**Tests.** `crates/gannet-cli/tests/regressions/merge/file_renamed_back_has_no_common_ancestor.py`, `crates/gannet-cli/tests/regressions/merge/merged_file_renamed_back_has_no_common_ancestor.py`.
