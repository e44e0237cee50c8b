# files2b-1: A stale save after a received rename dropped an update

- **Found by** the fourth independent tester of working files, as a lead.
- **How it showed.** The colleague's row left every directory, with no notice.
- **Cause.** Only a commit kept the earlier bases of a renamed file.
- **Fix.** Before its removals, a checkout passes each removed file's bases to its new path, also one that has a file or waits for content. Where the contents differ, it follows the history: the operation that deleted the path wrote its last content elsewhere, or added exactly one file of its name. A wrong match by name only has the next save compared with one more version. If the new path has a version with the loaded content, a stale save is merged as usual. Cost: [files5-5](files5-5.md) follows more renames. Not covered: one commit that changes both the name and the content, which nothing relates, and a rename whose old name another file takes before the checkout.
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_after_received_rename_drops_update.py`, and `stale_save_after_other_renames_drops_update.py` beside it
