# known-B12: On exFAT, an update destroyed a database edit that kept its modification time

- **Found by** the independent tester of known issues.
- **How it showed.** The edit was not committed, the status was `safe`, and a write of all pages replaced it.
- **Cause.** Equal metadata counted as proof, although exFAT has no change time.
- **Fix.** Every update hashes the database under its write lock, and an inspection without a change time does too. A difference makes the next commit read the file. **Still open:** until an update or a deletion arrives, such an edit of any file is not committed, and the status is `safe`. Only reading every file in every scan could show it.
- **Test.** `crates/gannet-cli/tests/regressions/known/exfat_update_destroys_database_edit.py`. `exfat_edit_with_kept_mtime_is_destroyed.py` shows the open part, and is expected to fail.
