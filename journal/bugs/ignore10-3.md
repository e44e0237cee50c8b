# ignore10-3: A copy over a directory with a tracked ignore file sends files that received rules ignore

**Found by** the independent tester of ignore rules.

**How it showed** Only the postponed rules of `site` ignore `locations.secret`. Bob copies `site` over `archive`, or replaces `archive` with a copy. Alice receives `archive/locations.secret`.

**Cause** `list_inherited_versions` lets a tracked ignore file inherit only if the source was replaced too, which a copy never does.

**Fix.** [Received rules live in the directory](../local-ignore-rules.md), so a copy or a move carries them, and no other directory gets them.

**Test** `crates/gannet-cli/tests/regressions/ignore/received_ignore_rules_miss_copy_over_directory.py`
