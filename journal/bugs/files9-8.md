# files9-8: A failed fsync of an edited copy ends the conflict that `resolve --merge` should merge

**Found by** the independent tester of working files.

**How it showed** One fsync of an edited conflict copy failed with EIO during `resolve --merge`. The repeated command said "has no conflict", and the verdict was `safe`. The colleague's edit was only in a stray file.

**Cause** From the code: the commit saves the copy and suspends its record. Since e1a91a66, `end_conflict` calls `recover_merge` at once, which finds no record, skips the copy and clears the journal. The next lock would have run `resume_records` first.

**Fix** `recover_merge` first resumes suspended records, and keeps the journal while the record of a copy stays suspended. It costs one more read and fsync of that copy.

**Test** `crates/gannet-cli/tests/regressions/faults/failed_fsync_in_merge_ends_conflict.py`
