# merge-12: a restored file had no ancestor

**Found by** the independent tester of merging.

**Symptom.** An offline edit could never be merged with a file that was deleted and restored.

**Cause.** The restored version superseded nothing.

**Fix.** It supersedes the deleted versions and their deletion, also with `--at`. A version without parents that has the content which the preceding deletion removed continues those versions, which covers files that 0.3.0 restored. Devices of 0.3.0 list a conflict for them.

**Tests.** `crates/gannet-cli/tests/regressions/restore/restored_file_has_no_common_ancestor.py`, `crates/gannet-workdir/src/tests/conflicts/restore.rs`, `crates/gannet-cli/tests/regressions/upgrades/file_restored_by_0_3_0_has_no_common_ancestor.py`.
