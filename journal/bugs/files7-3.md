# files7-3: A stale save dropped a row if its file was edited and moved beside another of its name

- **Found by** the seventh independent tester of working files.
- **How it showed.** The colleague's row left every directory, with no notice.
- **Cause.** The fix of [files2b-1](files2b-1.md) matched paths across the rename of a top-level directory only, and the name alone had two candidates.
- **Fix.** Paths match across the rename of one directory at any depth. Not covered: an edit with a move that changes the depth or several directories, beside another new file of that name.
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_after_move_beside_equal_name_drops_row.py`
