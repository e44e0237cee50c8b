# files10-2: an unread update without a link counts as read after a deletion and restore

**Found by** the independent tester of the changes 5cd08cd5 to c030d827.

**How it showed** Bob renames an unread update of a binary file, or moves his working directory with `cp -a`. Alice deletes and restores the file. Bob's stale save in place replaces the update with no conflict or notice. Without the deletion, the access time keeps it.

**Cause** `list_removed_updates` treated a missing link as a known read (`FLAG_REMOVED_READ`), although the file still had its unread access time. `derive_earlier_bases` then counted the restored version as loaded.

**Fix** The fix of [unread9-3](unread9-3.md) was reverted, with that flag. A new version that restores a committed deletion always counts as unread.

**Cost** unread9-3, a needless conflict, is open again.

**Test** `crates/gannet-cli/tests/regressions/saves/unread_update_without_link_counts_as_read_after_restore.py`
