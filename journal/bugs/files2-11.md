# files2-11: A rename to an invalid name deleted the files everywhere

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** A directory that was renamed to Latin-1 left the colleague's device.
- **Cause.** The fix of files-21 looked only at skipped files with valid names.
- **Fix.** A deletion also waits while a file at or below an invalid or reserved name has the recorded size and modification time. A file that was also edited is still deleted.
- **Test.** `crates/gannet-cli/tests/regressions/files/rename_to_invalid_name_deletes_files.py`
