# ignore10-2: Received rules of one directory spread to the root and to unrelated directories

**Found by** the independent tester of ignore rules.

**How it showed** A postponed `site/.gannetignore` has `*.csv`. After a `cp -a` restore, or a rename of `site` plus a save by rename of the root's ignore file, every new CSV file in the repository is skipped, with exit status 0. A new directory also inherits the rules if it and `site` each have a new `README.md`. `status` blames a version that no device wrote.

**Cause** `has_replaced_rules` takes any new inode for a move, so each such directory inherits from each other one. `has_untracked_copy` compares only names. The version stays while it ignores a file.

**Fix** Both functions are removed. Beyond `may_have_become`, a directory inherits a version only if its ignore file is the source's tracked file: it has the recorded inode and was created before the record.

**Cost** The copy variant of [private9-1](private9-1.md) is open again.

**Test** `crates/gannet-cli/tests/regressions/ignore/received_ignore_rules_spread_to_root.py`
