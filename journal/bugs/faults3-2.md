# `restore` reported success for a file that it did not write

- **Found by:** the independent tester of faults in merged files.
- **How it showed:** "Restored 1 file" and status 0, while the content was pending. `restore` and `resolve` also exited with 0 after an I/O error in their checkout.
- **Cause:** both ignored the waiting and the blocked paths of the checkout.
- **Fix:** `restore` exits with status 3 if a missing file that it should write waits for content. Both exit with 1 after an I/O error on one of their own paths. Other causes that block an update, such as a lock file, remain warnings.
- **Tests:** `network/restore_reports_success_for_absent_file.py`, `faults/restore_reports_success_after_write_error.py`.
