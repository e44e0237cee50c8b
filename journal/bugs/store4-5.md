# `restore DIRECTORY` exited with 0 without the file

- **Found by:** the independent tester of the fixes in storage and restores.
- **How it showed:** status 0 and no file, after a failed write with `--deleted-since`, and when a restore was repeated while content was pending.
- **Cause:** the restores of committed deletions ignored I/O errors, and a repetition was recognized only for a named file.
- **Fix:** both check for I/O errors below their path. A restore that finds nothing to do exits with status 3 while an absent file below its path waits for content.
- **Test:** `network/restore_of_directory_reports_success_for_absent_file.py`.
