# merge-12: a restored file had no ancestor

**Found by** the independent tester of merging.

**Symptom.** An offline edit could never be merged with a file that was deleted and restored.

**Cause.** The restored version superseded nothing.

**Fix.** It supersedes the deleted versions and their deletion, also with `--at`. Versions that 0.3.0 restored still have no ancestor: giving them one would make 0.3.0 devices merge differently. Their conflict is visible, and keeps both files.

**Tests.** `crates/gannet-cli/tests/regressions/merge/restored_file_has_no_common_ancestor.py`, `crates/gannet-workdir/src/tests/conflicts/restore.rs`.

**Still open.** An offline edit cannot be merged with a file that 0.3.0 restored. Expected to fail: `crates/gannet-cli/tests/regressions/merge/file_restored_by_0_3_0_has_no_common_ancestor.py`.
