# files3-1: `restore --at` left a deleted conflict copy missing

- **Found by** the third independent tester of working files.
- **How it showed.** The next sync committed that deletion, which removed the colleague's edit everywhere.
- **Cause.** Missing files were matched by name with the past tree, in which the other version may have the copy's name. The copies of a named file were not scanned at all.
- **Fix.** A missing copy returns if the restored tree has its version, or without `--at` if its file returns too.
- **Test.** `crates/gannet-cli/tests/regressions/restore/restore_at_omits_deleted_conflict_copy.py`
