# files8-5: A stale save dropped a row if its directory had moved to another depth

- **Found by** the eighth independent tester of working files.
- **How it showed.** A colleague's row left every directory, with no notice.
- **Cause.** Another moved file had the same name, and made the match by name ambiguous although its content had paired it.
- **Fix.** A second pass traces the remaining removed files without the paths that content has paired. It replaces no pair. Not covered: such a move with edits of several files of one name.
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_after_move_to_other_depth_drops_row.py`
