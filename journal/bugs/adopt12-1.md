# An interrupted copy with `.gannet/` deleted files everywhere

- **How it showed.** A new member cloned into a copy of a colleague's directory. A file that the copy lacked was deleted on every device, and a truncated one superseded the whole one.
- **Cause.** The copy kept the colleague's records, so each difference counted as an edit.
- **Fix.** An adoption first drops each record whose file is absent or has another inode. Those files are then compared by content, as in a copy without records. An uncommitted edit in a copy is therefore a concurrent version.
- **Limit.** A file system without inode numbers keeps the records of the files that are present.
- **Test.** `crates/gannet-cli/tests/regressions/members/incomplete_copy_with_state_deletes_files.py`
