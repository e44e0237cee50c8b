# files3-12: A stale save dropped an update if its file was renamed

- **Found by** the third independent tester of working files.
- **How it showed.** The colleague's row left every directory, with no notice.
- **Cause.** A save was compared only with the record of its own path.
- **Fix.** A missing file is compared with a new one that has its inode, or alone has its name, or its directory and extension. If the content shows a stale save, the deletion supersedes the earlier version, so the update stays under the old name in a conflict. A committed rename keeps the old record, and a stale save after it is concurrent with the renamed file. Only content counts, never the access time. Cost: deleting an updated file and making its sole sibling from its earlier version gives that conflict too.
- **Final fix.** A directory that is older than the missing file's record, in place of one that is gone, proves the rename too. After a loss of the state, the file's link shows that it is an unread update. A read update whose stale save is renamed as a single file still gets only a notice, as [saves-1](saves-1.md) explains for a deletion.
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_with_rename_drops_update.py`, and `renamed_stale_save_keeps_update_in_a_file.py` beside it
- **Second fix, undone.** After `state.sqlite` was lost, adoption took the earlier bases from the history. That overwrote saved cells ([files7-4](files7-4.md)). So a stale save again drops an update that arrived before the loss, with no notice. `crates/gannet-cli/tests/regressions/saves/stale_save_after_state_loss_drops_update.py`.
- **Why it stayed open in 0.4.0.** Since [files4-1](files4-1.md), the conflict takes the same inode or an unread update. A save by rename, over an update that some program has read or on `noatime`, and renamed before its commit, gets only a notice. `crates/gannet-cli/tests/regressions/saves/uncertain_rename_of_stale_save_drops_update.py`.
