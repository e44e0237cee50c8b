# merge-27: a merged file was not committed again after a member lost its blocks

**Found by** the independent tester of merging.

**Symptom.** The rows of an unpushed version stayed on one device.

**Cause.** `replace_lost_roots` examined only working files with a root.

**Fix.** It also commits a view that has a lost member.

**Tests.** `crates/gannet-cli/tests/regressions/merge/lost_blocks_of_merged_file_are_not_committed_again.py`.
