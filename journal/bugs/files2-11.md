# files2-11: A rename to an invalid name deleted the files everywhere

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** A directory that was renamed to Latin-1 left the colleague's device.
- **Cause.** The fix of files-21 looked only at skipped files with valid names.
- **Fix.** A deletion also waits while a file at or below an invalid or reserved name has the recorded size and modification time, or the recorded inode and a birth time that rules out its reuse. A file that was also saved by rename equals a deletion and a new file, and is deleted.
- **Test.** `crates/gannet-cli/tests/regressions/files/rename_to_invalid_name_deletes_files.py`, and `rename_of_edited_file_to_invalid_name_deletes_it.py` beside it
