# saves9-2: `restore` of a present file revives an earlier deleted or purged file of its name

**Found by** the independent tester of change 738c542e.

**How it showed** Alice deletes or purges a file, and later creates another of that name. Bob's `restore PATH` brings the first back as a conflict on every device, even if he has saved the new file since. The approved purge then erases 0 B. The earlier program restored 0 files.

**Cause** `is_shown_in_place_of_deletion` checks only that the last version is by another device. It checks neither that this is concurrent with the deletion, nor who deleted, nor earlier own saves.

**Fix** A present file counts only if the path's last deletion is this device's last change of it, is no purge, and is concurrent with another device's edit. Otherwise the deleted version takes `restore --at`, as before [limits-8](limits-8.md).

**Test** `crates/gannet-cli/tests/regressions/restore/restore_of_present_file_revives_earlier_file.py`
