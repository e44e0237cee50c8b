# record10-1: a lost commit of a merged CSV file gives conflicts that differ between devices (open)

**Found by** the independent tester of recorded load (profile D, seed 10306).

**How it showed** Alice appends a row to a merged file, commits without a sync, and restores an earlier home. After syncs she has three files and Bob has two, although nobody else edited. `conflicts` says "no common ancestor", and `resolve --merge` asks about every row. No row is lost. It breaks MG-1 and HI-2 (rank 3). 0.3.0 has it too.

**Cause** From reading: the file is committed again with only the lost version as its base, so it has no ancestor and supersedes neither merged version. Why Bob keeps the earlier merge was not traced.

**Fix** None yet.

**Test** `crates/gannet-cli/tests/regressions/merge/lost_commit_of_merged_file_splits_conflict.py`
