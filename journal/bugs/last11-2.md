# last11-2: A private file is synced after a directory copy and an appended rule

**Found by** the independent tester of a2dbd356, which introduced it.

**How it showed** Only retained rules ignore `site/locations.secret`, and the start of `site/.gannetignore` was edited in an earlier commit. The user copies `site` and appends a rule to either ignore file. The private file is sent. A move by copy and delete that replaces a directory with a tracked ignore file also sends it.

**Cause** `has_untracked_copy` and `has_replaced_rules` were removed. `may_have_become` compares prefixes only with `original_text`, not with `local_text`. `has_moved_rules` requires the same inode.

**Fix.** [Received rules live in the directory](../local-ignore-rules.md), so a copy or a move carries them, and no other directory gets them.

**Test** `crates/gannet-cli/tests/regressions/ignore/received_ignore_rules_miss_copy_after_append.py`
