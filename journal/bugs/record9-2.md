# record9-2: A correction doubles the received rows if the edited version's blocks are missing

**Found by** the independent tester of the core and the daemon.

**How it showed.** Bob receives two CSV rows, his home is restored, and he corrects one. A sync that brings operations without content (`--no-content`, `--operations-only`, or an offline relay volume) commits a stale save. Both rows are then doubled everywhere, with a notice and the verdict `safe`. Three rows give a conflict. A damaged block does the same without a restore. Release 0.3.0 has it too.

**Cause.** The deferral in `commit.rs` (`awaited_bases`) ends when the lost operation is back, although its blocks are not. `find_origin` then compares only prefixes, and the save extends the earlier version.

**Fix.** The [changes of the update](../update-changes.md) are recorded in the working directory when it is installed, and show that the save has a received row. A correction of the only received row is still taken for a stale save while the content is missing.

**Test.** `saves/correction_after_home_restore_doubles_rows.py`
