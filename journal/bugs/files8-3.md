# files8-3: A daemon did not commit a file after a pending rule for it was removed

- **Found by** the eighth independent tester of working files.
- **How it showed.** The file stayed uncommitted until the hourly scan. A regression of [files7-1](files7-1.md).
- **Cause.** The daemon scanned for changed rules only after a file system event, and pending rules change without one.
- **Fix.** Each checkout reports the pending rules, and the daemon scans each directory whose rules differ from the last report. Cost: each checkout reads the list of pending paths once more.
- **Test.** `crates/gannet-cli/tests/regressions/daemon/daemon_omits_file_after_pending_rule_is_removed.py`
