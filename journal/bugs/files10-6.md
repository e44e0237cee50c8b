# files10-6: an export over a recreated file that was never read here gives a conflict

**Found by** the independent tester of the changes 5cd08cd5 to c030d827.

**How it showed** Alice creates a binary file, deletes it, and creates it again. Nothing on Bob's device reads either version. His program's export by rename gets a conflict and a `stale_save` notice. Without the deletion it is an ordinary edit, as the manual says: links are for updates that replaced a version which was read or saved here.

**Cause** `derive_earlier_bases` counts every removed file as loaded, and `is_unread_after_removal` now gives its successor a link.

**Fix.** A checkout records that a file was unread when it removed it, also if the file had no link.

**Test** `crates/gannet-cli/tests/regressions/network/export_over_recreated_unread_file_makes_conflict.py`
