# ignore10-5: Removing a tracked file that only retained rules match deletes it on other devices

**Found by** the independent tester of ignore rules.

**How it showed** After Bob renames `site` to `field`, only retained rules have `raw/` and `*.csv`. He moves `nests.csv` into `raw/`, deletes it, or saves it by rename and renames `field`. Alice loses `field/nests.csv`. With the rules checked out it stays, or moves with the edit.

**Cause** `add_missing_files` matches pending rules but not retained ones, so the path is missing instead of omitted, while `apply_retained_rules` skips the new path.

**Fix** The move, which was a regression, is fixed with [ignore10-1](ignore10-1.md): the old path is restored. `--delete` and `--save-and-rename` were not attempted, and are open.

**Final fix.** [Received rules live in the directory](../local-ignore-rules.md), where the walk and the matcher for missing paths read the same ones.

**Test** `crates/gannet-cli/tests/regressions/ignore/retained_ignore_rules_delete_tracked_file.py`
