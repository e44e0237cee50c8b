# saves13-2: a stale save after a rename back and a move drops an update

- **Found by** `testing/load/rename_load.py 3`, after the fix of [saves13-1](saves13-1.md). Release 0.4.0 does not have it.
- **Cause.** `removed_files` has one row per path. The second removal of the first name replaces the row of the version that the editor loaded.
- **Fix.** A file with an unknown base that is renamed onto that path takes the row's base as an earlier one, as after a received rename.
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_after_rename_back_and_move_drops_update.py`
