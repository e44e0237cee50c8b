# merging5-1: `resolve --keep` of a deleted copy kept the other version

**Found by** an independent tester, as a lead, which the developer of the merge fixes reproduced. Release 0.3.0 has it too.

**Symptom.** On a compacted device, the command failed with "has no conflict", and every device got the version that the user had not chosen. The chosen one stayed in the history.

**Cause.** The command committed the copy's deletion, which ends the conflict, before it found that the copy's content was absent.

**Fix.** It checks that first. If the content is absent, it undoes the uncommitted deletion, so that neither its own fetch nor the advised sync commits that.

**Test.** `crates/gannet-cli/tests/regressions/merge/keeping_deleted_copy_keeps_other_version.py`.
