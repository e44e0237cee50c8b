# files10-4: an unread update loses its link through a rename

**Found by** the independent tester of the changes 5cd08cd5 to c030d827.

**How it showed** Bob has loaded a binary file, and an update arrives that nothing reads. Bob renames the file and commits, or also renames it back. His editor's save by rename replaces the update with no conflict or notice. A save in place keeps it, and so does a rename by Alice.

**Cause** By inference: the link goes with the old path's record. A commit of a rename passes on the earlier bases, but creates no link.

**Fix.** A committed rename of an unread file links it under its new name. See [Unread updates](../unread-updates.md).

**Test** `crates/gannet-cli/tests/regressions/saves/renamed_unread_update_gets_no_link.py`
