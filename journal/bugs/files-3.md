# files-3: `restore` omitted files that equal any later addition (also known-A3)

**Found by** the independent tester of working files.

**Symptom.** A restored shapefile lacked its .prj, and a restored directory lacked the photos that were once moved into it. The exit status was 0.

**Cause.** Every addition with an equal digest after the first deletion counted as the target of a rename.

**Fix.** A rename is an addition of the file, or of its whole set, in the deleting commit, whose target is live or restored too. Every omission is named. Cost: a rename that took two commits, or more than 4 GiB of one commit, looks like a copy and a deletion, so the old name returns too.

**Tests.** `crates/gannet-cli/tests/regressions/restore/restore_omits_files_with_equal_content.py`, `crates/gannet-cli/tests/regressions/restore/restore_omits_files_moved_into_directory.py`, `crates/gannet-workdir/src/tests/conflicts/restore.rs`.
