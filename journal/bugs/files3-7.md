# files3-7: An ignored file's edit was dropped if the unchanged files of its renamed directory were nested

- **Found by** the third independent tester of working files.
- **How it showed.** The others kept the old path without the edit.
- **Cause.** An unchanged file proved only the rename of its own directory.
- **Fix.** It also maps each parent of a directory that kept its name, unless its ctime allows a move ([files4-3](files4-3.md)).
- **Test.** `crates/gannet-cli/tests/regressions/ignore/ignored_edit_is_dropped_if_unchanged_file_is_nested.py`
