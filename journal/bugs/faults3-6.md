# After a purge, an append to a database got a false notice

- **Found by:** the independent tester of faults in merged files.
- **How it showed:** after `purge --keep-current`, a new feature was reported as having "replaced a received version".
- **Cause:** the earlier bases were erased, so the save could not be compared. Only an append of bytes was exempt.
- **Fix:** a database that has every row of its base, and else only ids above the `AUTOINCREMENT` sequences of that base, undoes no update, and gets no notice. Any other first save after a purge still gets it: without the erased version, a correction and a stale save cannot be told apart, and dropping the earlier bases would make a stale save silent.
- **Tests:** `purge/edit_after_purge_gets_false_notice.py`, `only_new_rows_of_a_database_need_no_earlier_base`.
- **Still open.** After `purge --keep-current`, a first save that corrects a database cell gets a false notice that it replaced a received version. Expected to fail: `crates/gannet-cli/tests/regressions/purge/correction_after_purge_gets_false_notice.py`.
- **The two histories.** A cell is `a` in the received version and `b` in the save. In one history the erased version had `a` too, and the save is a correction. In the other it had `b`, and the save, with any further edit, undoes the colleague's change. Only the erased content differs.
