# saves9-4: The first edit of a purged file's clean copy gets a false notice

**Found by** the independent tester of change 580e4489.

**How it showed** Alice purges `counts.csv` and adds `clean.csv` without one row. After the approval, Bob corrects a cell of `clean.csv`, and gets the notice `update_replaced`.

**Cause** `add_edited_renames` makes the purged version an earlier base of the copy. Its content is erased, so `find_origin` returns `Ambiguous`.

**Failed attempt** A purged file was made no source of a new file that has only rows of it. The case still failed in 3 of 10 runs. The reason was not found; a source that waits for the copy's content keeps only a sample, which that check could not use. The attempt would also have let a stale save of the purged file under the clean name bring the omitted rows back with no notice, so it was withdrawn.

**Fix.** No checkout pairs files by their rows, and a removed file that cannot be compared gives no notice. See [Unread updates](../unread-updates.md).

**Test** `crates/gannet-cli/tests/regressions/purge/edit_of_clean_copy_after_purge_gets_notice.py`
