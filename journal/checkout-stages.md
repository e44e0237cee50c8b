# Checkout: a planner, stages and directory moves

## Problem

A catch-up of 300,000 operations took 48 s into a working directory and 3.6 s without one. Deciding, checking and writing were one function on one core, and a renamed directory cost three renames per file.

## Structure

| Module | Job |
|---|---|
| `plan/observer` | Reads records, the tree and the block store for the paths of the [change feed](change-feed.md) |
| `plan/planner`, `plan/moves`, `checkout/earlier_bases` | Decide, with no I/O. The first two have table-driven tests, and the planner a property test |
| `checkout/inspection`, `checkout/stager` | Check the destinations; write the new files |
| `checkout/batches` | Stages one batch while the previous one is installed |
| `install` | Journal, renames and recovery |

The checks for locks, ignore rules, permissions and displaced files are still methods of `Workdir`, and `end_conflict` is not split.

## Results

The device has 2 cores, and its disk is ext4 without a journal, mounted with `discard`. The relay is on loopback. Every final file was compared. The machine's load was 80 to 190 on 32 cores, and its disk was shared:
`cp -r` with `syncfs` of the result took 7 to 11 s. Single runs without LTO. The figures of 0.4.0 are from a quieter day.

| Case | 0.4.0 | Now | Goal |
|---|---|---|---|
| 300,000 operations, `sync` | 48 s, 262 MB | 29 to 32 s, 266 MB | 20 s: missed |
| The same by a daemon | 51 to 73 s | 35 s, 254 MB | 20 s: missed |
| A renamed directory of 100,000 files, at the receiver | 30 s, and its content written | 5.0 s, 303 MB, no content written. A later run under more load took 9.5 s | 3 s: missed |

At a tenth of the size, one after the other at a load of 140 to 190:

| 30,000 operations | Before these changes | After |
|---|---|---|
| `sync` | 14.2 s, 8.6 CPU s, 127 MB | 6.6 s, 5.6 CPU s, 89 MB |
| Daemon | 17.1 s, 11.7 CPU s, 135 MB | 8.3 s, 8.1 CPU s, 90 MB |

Ten times the size was not run, for lack of disk space.

## What each change gained

Shares are of the catch-up's CPU time, which was about 53 s before and 37 s after.

| Change | Effect |
|---|---|
| Inline content is read ahead in the order of the history, through a temporary file | 14% to 2.4%. In path order, each file read its segment and decompressed its batch again |
| One `fstatat` decides whether a file is unread; directories stay open; removed records are read in pages | From 2.9%, 3.3% and 2.0% to below 1.2% each |
| A directory is listed for lock files after 3 files instead of 16 | 3.2% to 1.9% |
| The next batch is staged during the renames | Not timed alone. With the rows above, 35 to 39 s. It adds 2 CPU s of spinning on the staging directory's lock |
| Eight threads remove the replaced files; no intermediate version is sought for content that has arrived meanwhile | 35 to 39 s became 29 to 32 s. Each `unlink` waited for a discard, which left the cores idle for 9 s |

## Directory moves

| Option | Verdict |
|---|---|
| A direct rename per file | Not built. It also serves a directory with an untracked file, at an estimated 1.5 s more, and would be a third way to move a file |
| Rename any directory whose files mostly move | Rejected. It would carry untracked and edited files along, and out of their ignore rules |
| Rename a directory that has exactly the moved files, and else try its subdirectories | Chosen |

The journal has a removal and a creation per file, so recovery needed one rule: an edited file counts as moved only if its old name is gone.
A move that would leave a private directory, or whose new paths have removed records, takes the old way. So does a rename back to an earlier name.

## Two reads of large files

| Case | Before | After |
|---|---|---|
| A correction in a CSV file of 95 MB | 36.5 CPU s, 386 MB | 3.7 CPU s, 90 MB |
| The sender's reads for 30 appends to an open log of 100 MB | 2,065 MB | 765 to 867 MB. The goal of 700 MB is missed, and the remaining reads were not traced |
| The receiver's writes for them | Not changed | 501 MB |

**An append** was read for the prefix test, the import, the search for secrets and a final check. The import now hashes the prefix as it passes, and only the new bytes are searched and read again.
A rewritten open file that has outgrown its version is imported up to that size before it is rejected. The receiver still copies the whole file, since a reader must never see a partial one.

**A correction** parsed three versions cell by cell, several times. Above 8 MiB they are first reduced to the groups of lines that differ, as those above 128 MiB were, provided that little differs.
An outcome can change only where a changed line also occurs in a dropped group.

## Wrong guesses and failures

- Overlapping the batches was expected to halve the time. Creating, renaming and unlinking all take the staging directory's lock, so it mostly overlaps flushes.
- Passing a batch's recorded changes along with it lost those of databases, which arise during the install. A regression script showed the dropped row before the change landed.

## What stands in the way

| Seconds of the catch-up | Phase | Cores busy |
|---|---|---|
| 0 to 9 | Receiving, the tree index, the plan and reading ahead. No file is written yet | 1.0 to 1.7 |
| 9 to 12 | Removals | 0.9 |
| 12 to 28 | Small files: 5.6 CPU s in `openat`, 4.2 in `renameat2`, 2.2 in `unlinkat` and 1.9 spinning, over the whole run | 0.3 to 1.8 |
| 28 to 31 | A second checkout, for content that arrived meanwhile | 0.7 to 1.5 |

- **One staging directory serializes the kernel's work.** Staging each new directory whole, and renaming it once, would save the rename and the lock for two thirds of the files. Its attributes must then come from its future parent.
- **The first nine seconds** are mostly one thread. The plan decodes each changed path twice.
- **The rename** is one `renameat2`. Of its CPU time, about a quarter receives and indexes 200,000 changes, a sixth plans, a fifth checks the files, and a quarter moves 100,000 records and archives the old ones. Only the checks use both cores.
