# power6-3: After a full disk, a daemon stopped detecting stale saves

- **Found by** the independent tester of power loss and disk faults.
- **How it showed.** Stale saves of binary files replaced unread updates with no notice, until the daemon restarted.
- **Cause.** The probe for access times writes one byte, and its failure was cached as `noatime`.
- **Fix.** Only an answer is cached. After a failed probe, a commit skips the file and a checkout creates its link.
- **Test.** `crates/gannet-cli/tests/regressions/faults/full_disk_disables_stale_save_detection_in_daemon.py`
