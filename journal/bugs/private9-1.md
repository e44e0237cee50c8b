# private9-1: Received ignore rules do not follow some copies and renames of their directory

**Found by** the independent tester of ignore rules and the search for secrets.

**How it showed** Only a postponed update ignores Bob's file. It is sent if, before the next commit, he copies the directory and inserts a rule at the top of the copy's ignore file; moves it to the path of a directory that had an ignore file (or swaps two); or renames it, edits its rules and creates another ignore file at the old path.

**Cause** `apply_retained_rules` passes rules on only to an untracked ignore file, and `may_have_become` requires an equal text or a prefix while the old path has an ignore file.

**Fix** The moves are fixed: an ignore file inherits the source's versions if it is the source's tracked file, by its inode and creation time. The copy is open.

A first fix also passed the versions on whenever the source's ignore file had a new inode, or a new file had the same relative path as an untracked file in the source directory. That covered the copy, but spread rules to unrelated directories ([ignore10-1](ignore10-1.md), [ignore10-2](ignore10-2.md)), and was undone.

**Cost** From reading: these moves are not recognized on a file system without stable inodes or creation times, or if the moved ignore file is saved by rename before the next commit.

**Final fix.** [Received rules live in the directory](../local-ignore-rules.md), so a copy or a move carries them, and no other directory gets them.

**Test** `crates/gannet-cli/tests/regressions/ignore/received_ignore_rules_do_not_follow_directory.py`
