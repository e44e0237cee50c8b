# files2b-1: A stale save after a received rename dropped an update (partly open)

- **Found by** the fourth independent tester of working files, as a lead.
- **How it showed.** The colleague's row left every directory, with no notice.
- **Cause.** Only a commit kept the earlier bases of a renamed file.
- **Fix.** A checkout keeps them too, for a new file with the content of one that it removes. Cost: [files2b-2](files2b-2.md) also follows a received rename. Still open: if the update and the rename arrive together, or the new name is written by a later checkout, nothing but a name relates the two paths, which is the guess behind [files4-1](files4-1.md).
- **Test.** `crates/gannet-cli/tests/regressions/files/stale_save_after_received_rename_drops_update.py`; `--with-update` is expected to fail.
