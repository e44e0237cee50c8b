# Live SQLite databases

## Problem

Commit 1cadf4d synced a database and its `-wal` as unrelated files. One device's log landed beside another's pages, and rows
vanished with no conflict. In rollback mode it committed the pages of an open transaction. Run against that binary, the
20-second form of the soak test fails on all three devices with `wrong # of entries in index`.

## What a version is

| Option | Verdict |
|---|---|
| `VACUUM INTO` | Not built. It moves every page, so no delta is small, and it parses the schema. |
| Pages in place, with the header's counters set to constants | Not built. Equal states would have equal digests, but a closed database would arrive with another checksum than its author's, and versions from `apply` or 1cadf4d would need a second rule. |
| Pages in place, header as found | Chosen. The record keeps the version's 22 volatile header bytes, and a comparison hashes the file with those substituted. |

A closed database with no side file is read directly. An open one is copied first (`copy_file_range` under a shared lock in rollback
mode, a backup in WAL mode), so that no lock is held during compression.

Wrong guess: that the size and times of the `-wal` could be cached like those of the main file. A commit becomes visible through the
memory-mapped index after its last write to the log, so metadata can cover a transaction that the snapshot lacks. A database with a
non-empty log is therefore read by every scan.

## Updates

`sqlite3_backup_init` refuses a destination that is in a transaction, so the check for local rows cannot precede it under the same lock.
A step of zero pages takes the write lock; the check runs between that step and the next.

A backup rewrites the change counter and the schema cookie, so `diff -r` of two devices failed although every row was equal. Once a write lease
proves that nothing has the file open, the version's header bytes are written back.

After a crash between the backup's commit and the removal of its staged file, recovery compares the content. If an application has
committed on top by then, it cannot tell on which version, and the result is a needless conflict, never a loss.

The short season hit that interval intermittently: a killed device committed its colleagues' rows as its own, and the merge was refused.
Wrong guess: that a new refusal rule caused it. A `SIGKILL` directly after SQLite unlinks its journal reproduces it.
A patch now adds a large pseudorandom increment to the schema cookie, and records the result in the staging directory before it commits.
Applications only add 1 for each schema change, so recovery detects the commit under later edits. An increment of 1 would take an
application's `VACUUM` for the update, and then revert the update's rows. A backup sets the cookie itself, so it keeps the ambiguity, and
patches are now used up to 4 MiB even if most pages changed.

## Locks

- SQLite's busy timeout sleeps ever longer, and makes about a dozen attempts in 500 ms. Against a rollback-mode writer in a tight loop, 5 and 10 of
  20 syncs got no snapshot. With one attempt each millisecond, 0 of 20 failed.
- Closing any descriptor drops the process's POSIX locks. Descriptors of a database stay open while `/dev/fd` shows another one of the same
  inode. The test for it failed as soon as the copying of ownership opened the file by another route.
- A writable connection raises `IN_CLOSE_WRITE`, which would make the daemon scan for ever. Snapshots beside an application's connection are
  read-only, and of the events on side files only writes to the log count.

## Cost

Twenty rows inserted into an indexed 8 MB database; whole commands through a relay on loopback, release build. Each cell has the medians of three runs
of nine edits, in ms. The machine was loaded (load average 38 to 46 on 32 cores).

| File | `commit` | Receiving `sync` |
|---|---|---|
| The same bytes as an ordinary file | 52, 87, 57 | 59, 105, 62 |
| WAL, closed | 64, 96, 67 | 110, 167, 119 |
| WAL, open on both devices | 74, 174, 98 | 156, 309, 166 |
| Rollback, closed | 58, 95, 63 | 98, 224, 107 |
| Rollback, open on both devices | 62, 95, 70 | 112, 147, 128 |

The backup writes every page twice, to the log or journal and to the file, so an update costs the database's size and not the edit's. The staged
copy is not fsynced; that gain was below the noise. Writing only changed pages needs `sqlite_dbpage`, a compile-time option that a library cannot impose on
its users and that parses the schema, or a journal writer of our own. Neither was built.

## Soak run

`GANNET_SOAK_SECONDS=600 GANNET_SOAK_SEED=N cargo test -p gannet-cli --test process stay_whole -- --nocapture`

| Seed | Transactions | Rows | Daemon, writer and relay kills | Link cuts | Databases checked | GeoPackages and shapefiles read by GDAL | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 3,407 | 34,793 | 176, 190, 31 | 117 | 2,208 | 192, 470 | 0 |
| 2 | 3,138 | 31,927 | 152, 178, 28 | 111 | 2,245 | 234, 420 | 0 |
| 3 | 3,397 | 34,774 | 183, 223, 31 | 112 | 2,256 | 174, 467 | 0 |

Seed 1 ran before edits were stored as deltas, and seeds 2 and 3 after.
