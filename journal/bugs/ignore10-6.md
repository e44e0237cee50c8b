# ignore10-6: Renaming a directory with a postponed ignore rule duplicates the tracked files that it matches

**Found by** the independent tester of ignore rules.

**How it showed** A postponed `site/.gannetignore` has `*.csv`. Bob renames `site` to `field`. A new clone has both `site/nests.csv` and `field/nests.csv`; Bob has only the second.

**Cause** From reading: the pending rules make the old path omitted. No rule of the walk ignores the new path, so `find_moved_files` does not pair them.

**Fix.** [Received rules live in the directory](../local-ignore-rules.md), where the walk and the matcher for missing paths read the same ones.

**Test** `crates/gannet-cli/tests/regressions/ignore/postponed_ignore_rule_duplicates_renamed_file.py`
