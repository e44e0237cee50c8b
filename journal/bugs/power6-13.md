# power6-13: An interrupted merge of an edited conflict copy ended the conflict

**Found by** the independent tester of power loss and disk faults.

**Symptom.** The repeated `resolve --merge` said "has no conflict", and the colleague's edit was only in a stray file.

**Cause.** The edited copy is first committed as an ordinary file. Only the same process reopened the conflict, and only after a refused merge.

**Fix.** The merge stores its conflict copies in `state.sqlite` before that commit. A failed commit of the merge, or else the next command that locks the directory, commits each one that is still an unchanged ordinary file as the next version of the copied one, and checks out. Cost: two small writes for each merge, and no further fsync.

**Limit.** `conflicts` lists it again only after that command. A conflict that 0.3.0 ended in this way cannot be told from a deliberate edit of the copy.

**Still open** (`--edit`). A copy that is edited again between the kill and the next command stays an ordinary file with all its edits, and the conflict is over. Reopening it caused faults8-5.

**Tests.** `crates/gannet-cli/tests/regressions/faults/interrupted_merge_of_edited_copy_ends_conflict.py`
