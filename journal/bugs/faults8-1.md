# faults8-1: An unreadable file deferred an unrelated deletion for good

- **Found by** the independent tester of the fixes for I/O errors, full disks and kills.
- **How it showed.** The deletion of an unread update was never committed while an untracked file with its directory and extension was unreadable.
- **Cause.** The fix of power6-1 took any such file for a possible renamed stale save.
- **Fix.** That deferral is undone. Cost: one case of power6-1 is open again.
- **Test.** `crates/gannet-cli/tests/regressions/faults/unreadable_file_defers_unrelated_deletion.py`
