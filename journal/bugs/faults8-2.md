# faults8-2: Deleting an unread update made no room for a new file

- **Found by** the independent tester of the fixes for I/O errors, full disks and kills.
- **How it showed.** Every sync advised freeing space, and committed neither change.
- **Cause.** A cycle from the fix of power6-1: the link waited for the deletion, that for the new file, and that for the link's space.
- **Fix.** Those of faults8-1 and faults8-3.
- **Test.** `crates/gannet-cli/tests/regressions/faults/deleted_update_keeps_its_space_on_full_disk.py`
