# private9-5: Received ignore rules exclude files of an unrelated new directory

**Found by** the independent tester of ignore rules and the search for secrets.

**How it showed** While an update of site/.gannetignore waits, Bob creates analysis/.gannetignore, which starts with the same line. analysis/results.csv is skipped, because "a version of analysis/.gannetignore from another device ignores it". No such version exists.

**Cause** `may_have_become` takes each untracked ignore file that starts with `original_text` for a copy. With 1,500 such files, `status` takes 3 to 7 s (before: 0.1 s), and a commit of 1,500 more 17 s (0.3 s).

The fix of [private9-1](private9-1.md) parses only the ignore files above and below each version. The times above were not measured again.

**Fix.** [Received rules live in the directory](../local-ignore-rules.md), so a copy or a move carries them, and no other directory gets them.

**Test** `crates/gannet-cli/tests/regressions/ignore/received_ignore_rules_apply_to_unrelated_directory.py`
