# power6-1: One failed read turned a stale save into an ordinary edit

- **Found by** the independent tester of power loss and disk faults.
- **How it showed.** The commit exited 0, and the colleague's update left every device with no notice.
- **Cause.** A failed read of the saved file, of its link in `.gannet/unread/` or of an earlier version counted as "was read" or "is absent". The link was then also deleted.
- **Fix.** Those errors skip the file, which the commit reports, and a link that cannot be read stays. A marker keeps the proof of a missing file until its deletion is committed (faults8-3). Cost: such a file waits as long as the error lasts. Read errors that the history store or an index reports as damage skip the file too (`--history`). Not covered: a block that fails two reads is dropped and counts as absent content, which gives only a notice. Waiting for it would block the file for good if no holder has it.
- **Second fix** (`--renamed`). If the stale save had a new name and inode and its read failed, the old name's deletion was committed alone. The deletion of a file with earlier bases now waits while a new file with its directory and extension has a read error. A denied permission and a full disk do not count: they caused faults8-1 and faults8-2. Cost: that deletion waits, and is reported, until the other file can be read or is removed.
- **Test.** `crates/gannet-cli/tests/regressions/faults/read_error_in_stale_save_drops_update.py`, `crates/gannet-cli/tests/regressions/faults/failed_call_in_stale_save_drops_update.py`
