# known-B12: On exFAT, an update destroyed a database edit that kept its modification time

- **Found by** the independent tester of known issues.
- **How it showed.** The edit was not committed, the status was `safe`, and a write of all pages replaced it.
- **Cause.** Equal metadata counted as proof, although exFAT has no change time.
- **Fix.** Every update hashes the database under its write lock, and an inspection without a change time does too. A difference makes the next commit read the file. That left such an edit uncommitted and `safe` until an update arrived, so a scan now hashes each file with unchanged metadata on a file system without change times. A probe decides that for the root. A drive below the root counts as one unless its type has modes, or a scanned file on it shows a change time.
- **Cost.** There, `sync`, `commit` and `status` read the whole directory. Nothing cheaper can show the edit. The kernel's exFAT driver, which was not tested, may keep a change time in memory only, and would then pass the probe.
- **Test.** `crates/gannet-cli/tests/regressions/databases/exfat_update_destroys_database_edit.py`. Beside it, `exfat_edit_with_kept_mtime_is_destroyed.py` and `exfat_edit_with_kept_mtime_is_not_committed.py`.
