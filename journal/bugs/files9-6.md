# files9-6: A stale save drops a row if a renamed directory has another file with the old content

**Found by** the independent tester of working files.

**How it showed** `north.csv` and `south.csv` were equal, or Alice copied `north.csv` before editing it. One commit added her row and renamed the directory. Bob's stale save under the new name dropped the row everywhere, with no notice.

**Cause** `pair_renames` and `trace_renames` prefer `MatchKey::Content` to every name key. They pair the old `north.csv` with the other file, so the edited file of the same subpath gets no earlier bases.

**Fix** That of [limits-2](limits-2.md) covers equal forms. With `--backup` the copy has the old content exactly, and takes the pairing. If the copy has another file name and an unpaired new file has the old one, the old file is now also a source for the comparison of rows.

**Test** `crates/gannet-cli/tests/regressions/saves/stale_save_after_rename_of_equal_forms_drops_row.py`
