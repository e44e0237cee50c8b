# files2-2: A new, ignored file was published because it reused an inode

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** A new `credentials.env` reached the colleague after a tracked, ignored file of that name was deleted.
- **Cause.** The fix of files-7 took name and inode for a move unless it knew better, and an untrusted record has no change time.
- **Fix.** The file must be known to have been created before the recorded change time, or else before the recorded modification time. Cost: without creation times, or for a received file with an untrusted record, an edit with a move counts as a removal, with the notice, unless its directory was renamed (files2-8).
- **Test.** `crates/gannet-cli/tests/regressions/ignore/new_ignored_file_with_reused_inode_is_published.py`
