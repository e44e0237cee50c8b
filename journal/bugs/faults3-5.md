# On a nearly full disk, a stale save of a merged file dropped a received row

- **Found by:** the independent tester of faults in merged files.
- **How it showed:** the save superseded the version of a colleague, with only a notice.
- **Cause:** the earlier view could not be computed again, and `Evidence` treated that failure as absent content.
- **Fix:** a full disk or a failed system call in that step skips the file, with an error, until a later commit can compare it. Absent or damaged content still gives the notice. Cost: the commit of such a save needs the temporary space of a merge.
- **Tests:** `faults/stale_save_on_nearly_full_disk_drops_row.py`.
