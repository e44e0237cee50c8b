# files9-3: A stale save drops a row after two files of one name move to another depth

**Found by** the independent tester of working files.

**How it showed** One commit edited `north/counts.csv` and moved its parent into `archive`. Bob's stale save dropped the row with no notice if `south/counts.csv` was edited too, was evicted on his device, or a second commit moved both again.

**Cause** No name key survives a change of depth except `Name`, which is ambiguous. The second pass of `pair_renames` (1c47242a) excludes only final paths that content has paired on this device.

**Fix** That of [limits-2](limits-2.md), which pairs the files by their rows.

**Test** `crates/gannet-cli/tests/regressions/saves/stale_save_after_move_of_equal_names_drops_row.py`
