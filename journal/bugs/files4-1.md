# files4-1: Deleting a file while adding one with the same header undid the deletion

- **Found by** the fourth independent tester of working files.
- **How it showed.** The deleted file returned on every device, in a conflict.
- **Cause.** The fix of [files3-12](files3-12.md) took a name, an extension or a reused inode for a rename. A new file from the same template has the bytes of a renamed stale save.
- **Fix.** The conflict now takes proof: the same inode by its creation time, or an update that nothing read. Otherwise the deletion stands, with a notice that names its rows. A renamed file is never paired with another deletion. Still open: deleting an update unread still gives the conflict, since an editor's stale save by rename and a rename leave the same files and times. Undoing files3-12 would drop that row silently.
- **Final fix.** It is now the rule that a deletion leaves an unread update alone, whatever else the commit has, and a second deletion removes it. The script requires that. See [Unread updates](../unread-updates.md).
- **Test.** `crates/gannet-cli/tests/regressions/files/new_sibling_file_undoes_deletion.py`; `--unread` is expected to fail.
