# network-3: A slow commit ended the minute in which deletions count together

**Found by** reading, after one failure of `burst_of_deletions_has_one_undo_and_a_confirmation_covers_what_it_showed` under load.

**Symptom.** After a commit of 100 deletions whose `syncfs` took 61 s, the next 100 needed no confirmation. That failure's output was not kept, and 18 runs on one core passed, so this is its likely cause and not a proven one.

**Cause.** Deletions were dated to the start of their commit, which flushes the whole file system.

**Fix.** They are dated to its end. Cost: one more write of the state, without an fsync.

**Test.** `crates/gannet-cli/tests/regressions/daemon/slow_commit_ends_deletion_window.py`
