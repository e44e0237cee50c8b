# merge-16: a refused merge with an edited copy ended the conflict

**Found by** the independent tester of merging.

**Symptom.** The advised `--prefer` then said "has no conflict", and the colleague's rows were in an unlisted file.

**Cause.** The edited copy was committed, as an ordinary file, before the merge was tried.

**Fix.** If the merge or the tool fails, the edited copy is committed as the next version of the copied one, so the conflict stays and has the edit. For a crash between the two commits, see power6-13.

**Tests.** `crates/gannet-cli/tests/regressions/merge/refused_merge_with_edited_copy_ends_conflict.py`, `crates/gannet-workdir/src/tests/conflicts/restore.rs`.
