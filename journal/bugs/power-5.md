# power-5: A commit ignored a failed fsync of a working file

- **Found by** the independent tester of power loss.
- **How it showed.** `sync` exited 0, and after power loss the empty file replaced the saved version.
- **Cause.** The result of each flush was discarded.
- **Fix.** The version is saved, the error is reported, and the file's record is suspended. The next command resumes it if the disk has its content, and otherwise the file is a concurrent version. The first attempt only removed the record, so that an intact file became a new version if a colleague's change arrived first. Its cached pages are dropped, because Linux lets a second fsync succeed without them. Cost: an edit before the next commit is a conflict.
- **Test.** `crates/gannet-cli/tests/regressions/faults/failed_fsync_of_working_file_is_ignored.py`, `gannet-workdir tests::durability::damage_after_a_failed_flush_does_not_supersede_the_saved_version`
