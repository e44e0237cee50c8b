# upgrade6-7: A killed upgrade from 0.2.0 forgot an unread update

- **Found by** the independent tester of upgrades and mixed fleets.
- **How it showed.** A save by rename then replaced the update with no conflict or notice.
- **Cause.** The upgrade converted the access time mark before it created the link, and its repetition skipped files without the old mark.
- **Fix.** It accepts either mark, and first renames the existing link, which needs no new inode.
- **Test.** `crates/gannet-cli/tests/regressions/upgrades/killed_upgrade_forgets_unread_update.py`
