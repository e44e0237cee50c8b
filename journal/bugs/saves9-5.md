# saves9-5: A save over the update of an open `.dat` file gets no notice

**Found by** the independent tester of change 7fcf96a4.

**How it showed** A program has `logger.dat` open during an update, and saves a version with none of its bytes. There is no notice. `logger.bin` gets one.

**Cause** The step's `was_open` requires `FileSet::find(path).is_none()`, which tests only the extension (`dat`, `map`, `id`, `rst` and others), not whether the main part exists. `find_hidden_deletions` has the same test.

**Fix** A path counts as a part of a set only if the set's main part has a record. The commit also stored the notice of a save only for the main part of a set, so that such a file never got one. It now gets its own unless the commit writes that main part. `find_hidden_deletions` is unchanged, so the deleted version of such a file still takes `restore --at` once a concurrent edit has its name.

**Test** `crates/gannet-cli/tests/regressions/saves/save_over_update_of_open_dat_file_has_no_notice.py`
