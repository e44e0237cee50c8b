# power6-1: One failed read turned a stale save into an ordinary edit

- **Found by** the independent tester of power loss and disk faults.
- **How it showed.** The commit exited 0, and the colleague's update left every device with no notice.
- **Cause.** A failed read of the saved file, of its link in `.gannet/unread/` or of an earlier version counted as "was read" or "is absent". The link was then also deleted.
- **Fix.** Those errors skip the file, which the commit reports, and a link that cannot be read stays. The link of a missing file stays until its deletion is committed. The deletion of an unread update waits while a new file with its directory and extension cannot be read, since that may be a renamed stale save. Cost: such a file waits as long as the error lasts. Not covered: a read error that the store reports as damage still counts as absent content, which gives only a notice.
- **Test.** `crates/gannet-cli/tests/regressions/power/read_error_in_stale_save_drops_update.py`, `crates/gannet-cli/tests/regressions/power/failed_call_in_stale_save_drops_update.py`
