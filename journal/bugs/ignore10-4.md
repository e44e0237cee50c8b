# ignore10-4: A postponed ignore rule removes a recorded empty directory on other devices

**Found by** the independent tester of ignore rules.

**How it showed** Alice adds `raw/`, and Bob's device postpones it. His next sync removes the empty `site/raw/incoming` on her device, though he still has it.

**Cause** The walk skips `raw/` by the pending rules, but `scan_directories` builds its `MissingPathMatcher` without `with_pending`.

**Fix.** [Received rules live in the directory](../local-ignore-rules.md), where the walk and the matcher for missing paths read the same ones.

**Test** `crates/gannet-cli/tests/regressions/ignore/postponed_ignore_rule_removes_empty_directory.py`
