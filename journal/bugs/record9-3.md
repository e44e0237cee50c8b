# record9-3: After `purge --keep-current`, correcting a received CSV row gives a conflict

**Found by** the independent tester of the core and the daemon.

**How it showed.** Alice appends two rows and runs `purge --keep-current`. Bob syncs, approves the purge, and corrects one of those rows. His save counts as stale ("was saved without a change that it had received"), and both devices list a conflict although they took turns. No row is lost. It resembles faults3-6, which gives only a notice.

**Cause.** The erased version stays among the record's earlier bases. `find_origin` cannot read it, so it uses `only_extends_older`: the save starts with the erased version and not with the current one. It ignores that the save has an unchanged row of the update.

**Fix.** If the save starts with an earlier base that cannot be read, as its digest proves, `read_version` takes that base from the save. The comparison is then the same as without the purge.

**Cost.** The save's prefix is read again for each such base. Text above 128 MiB is still compared by prefix after a purge.

**Test.** `purge/correction_after_purge_gives_conflict.py`, whose `--stale` variant is the opposite case
