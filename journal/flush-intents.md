# Flushes between the first packet and a visible file

**Problem.** With [shared flushes](shared-flushes.md), a daemon still waited for 3 to 20 of them before a small update was visible, and for 10 or 11 before a database was. A `syncfs` was on that path, and it waits for every program's unwritten data.

**Method.** A preloaded library makes each flush take 20 ms, one at a time, on tmpfs. A stopped daemon is continued after a colleague has synced 5 small files, a delta of a table and a concurrent edit of another table in each repository.
Its first update after a clone, which takes 1 to 5 more, is left out. "Before" is `b7e5dc1f`, and "now" `1c148353`. The changes were not timed apart: their gains are read from traces.

| A daemon's flushes until all is visible | Before | Now | Least |
|---|---|---|---|
| 1 repository | 3 | 2 | 2 |
| 8 | 4 or 5, and once 20 | 3 | 2 |
| 80 | 20 to 25 | 16 to 18 | |
| A closed database in WAL mode, until its header is final | 11 | 6 | |
| The same in rollback mode | 10 | 8 | |

| `gannet sync` with a commit, 15 runs: median (range) | Before | Now | Goal |
|---|---|---|---|
| 1 repository | 9 (7 to 12) | 6 (6 to 16) | 6 |
| 8 | 16 (13 to 41) | 14 (7 to 42) | 8: **missed** |
| 8, without SQLite's checkpoints at the exit | Not counted | 8 (7 to 10) | |

## Changes

| Found | Change | Gain |
|---|---|---|
| Operations and their blocks arrive a millisecond apart, and whichever came first flushed alone | The sync engine keeps the flush queue alive. Each waits a quarter of a flush for the other, and the history's writer for further batches | 1 |
| A flush waited for as many members as the last one had, so passes that were out of step stayed so | A pass announces itself. A flush waits for those that began within one flush time | 1 with 8 repositories |
| A log that was checkpointed at its close cost the next checkout 2 unshared flushes | The close restarts it | 2 per repository, in about every tenth sync |
| A database's cookie had its own flush | It is staged with the journal | 1 |
| SQLite flushed a new log's header, and its commit, and then all of it in the checkpoint | A log that did not exist is flushed only by the checkpoint | 2 |
| The mark of a committed update followed a flush of the directory | In WAL mode they share one | 1 |
| Each batch of media flushed its pack | [Plain files](media-stored-once.md) have no flush before their checkout | Not counted |

## `syncfs` and other programs' data

Milliseconds to flush new files of 600 bytes, on a virtual disk with ext4 and no journal, beside compilers. Three runs, and one of 2,000 files.

| Files | Unwritten on the machine | One fsync after another | 16 at once | `syncfs` |
|---|---|---|---|---|
| 3 | 550 to 790 MB | 12 to 18 | 6 to 11 | 220 to 350 |
| 177 | 80 to 190 MB | 540 to 740 | 24 to 40 | 4 to 45 |
| 177 | 570 to 1,100 MB | 520 to 770 | 25 to 37 | 260 to 410 |
| 2,000 | 940 to 970 MB | 1,900 | 190 | 270 |

A batch of over 32 files always called `syncfs`, and smaller ones fell back on serial fsyncs. Now the allowance applies to every size and follows the measured flush time, and the fallback is concurrent. That also serves Windows, where it was not run.
The emulated disk does not merge flushes, so it shows none of this gain.

## In the main job

30 daemons in offices, all with 20 ms flushes, on one real disk of an idle machine, for 50 s. Seeds 61 and 62, with valid timings and no violation. Before is `3acc6eda`.

| | Syncs | Work p50, ms | Within the goal |
|---|---|---|---|
| `office` | 76, 76 | 199, 196 → 191, 195 | 50%, 61% → 62%, 58% |
| `office_archive` | 19, 18 | 269, 301 → 220, 216 | 11%, 28% → 42%, 22% |

**Only the large working directories gain clearly.** An office's disk share is still 22 to 24%, which is about two flushes. Media times did not change.

## Rejected

| Option | Reason |
|---|---|
| Rename a closed database into place, for 2 flushes instead of 6 | A program whose `open` has found the old inode, and not yet counted itself, would write a log that belongs to the new one. An update in place has no such race |
| Show operations before their flush, for 1 instead of 2 | The index could then name log bytes that power loss takes, and a torn group would no longer be the last. Not built |
| Rename staged files before their flush | P6: after power loss, a program could open a partial file |
| `synchronous = NORMAL` in rollback mode | The journal's checksums sample only every 200th byte |

## Wrong guesses and failures

- The allowance first followed the shortest recent flush, which was a fraction of a millisecond for a clean file. A catch-up then made 151,529 fsyncs, and took 43 s. An fsync now counts as at least 2 ms.
- Leaving a new log's flush to the checkpoint tore a database on simulated macOS ([sim14-6](bugs/sim14-6.md)), which keeps that flush.
- Gathering in the history's writer alone missed half of the cases, in which the blocks came first.

## What stands in the way

- **Checkpoints at the exit.** A database whose log has passed 512 KiB costs 5 flushes of SQLite's own, which share nothing. They follow the checkout, and a daemon makes them when it is idle.
- **The first flush of a process** does not know the flush time, and so waits for nobody.
- **80 repositories.** Only 16 passes run at once, and each holds its thread for the two flushes after its renames.
- **A database** has SQLite's 3 or 4 unshared flushes. A VFS cannot skip the checkpoint's flush of the log, which covers other connections' frames too.

## A longer log at the exit

With 8 repositories, the block index's log grew by about 600 kB per sync, so 9 of 10 syncs checkpointed it. Opening a database costs 0.6 ms per MiB of log, and a checkpoint costs 5 flushes.
The limit is now 2 MiB. No commit's flush changes, and neither does the order of SQLite's own.

The method is the one above, with 70 syncs in a row on a loaded machine. Every file was compared.

| `gannet sync` | 512 KiB | 2 MiB | Goal |
|---|---|---|---|
| 8 repositories: median and mean flushes | 18, 21.2 | 10, 13.2 | 8: **missed** |
| Its median seconds, and mean CPU s | 0.58, 0.22 | 0.45, 0.23 | |
| 1 repository: median and mean flushes | 6, 8.3 | 6, 6.8 | 6 |

The former limit stays on a disk under 655 MB, and for the block index of a process that erases or deletes blocks. Without that, a fault test of erasure freed less than 90% in 2 of 4 runs.

A sync without a checkpoint makes 7 to 10 flushes, and about half of the syncs still have one. The history's log takes 3.4 flushes where 2 would do, since the eight passes reach it in two groups.
A limit of 4 MiB would halve the checkpoints again, for 1.2 ms more per database and command at worst and twice the space. Sharing SQLite's flushes would need its descriptors. Neither was built.
