# faults8-3: Deleting an unread update freed no space on a full working disk

- **Found by** the independent tester of the fixes for I/O errors, full disks and kills.
- **How it showed.** Every sync failed to write `state.sqlite`. A held mass deletion also kept its space.
- **Cause.** Since the fix of power6-1, the link in `.gannet/unread/` stayed until the deletion was committed, which needs space.
- **Fix.** A commit of the whole directory first removes the link again. An empty marker file keeps the fact that the update was unread, until the record changes (files9-2), so a killed commit still recognizes a renamed stale save (power6-2). If the marker cannot be created and that commit fails too, such a save gets only a notice.
- **Test.** `crates/gannet-cli/tests/regressions/faults/deleted_update_keeps_working_disk_full.py`
