# Shared flushes

## Problem

A small reconnect (two files up, two down) made 31 to 33 flushes, and about 200 with 8 repositories. Each merged file made 10.
Three places each decided whether `syncfs` may replace fsyncs, and two decided wrongly ([flush-1](bugs/flush-1.md)).

## Method

A preloaded library counts `fsync`, `fdatasync` and `syncfs`, and makes each take 20 ms, one at a time. The device has 2 cores, and its relay is on loopback.
The library charges a `syncfs` as one flush. What it costs a real slow disk was not measured.

| `gannet sync`, 3 to 7 runs | 0.4.0 | Now | Now, with over 16 MiB unwritten on the machine | Goal |
|---|---|---|---|---|
| 1 repository: flushes | 27 to 33 | 8 to 11 | 18 to 21 | 6 |
| Its seconds | 0.59 to 0.72 | 0.21 to 0.27 | 0.43 to 0.49 | |
| 8 repositories: flushes | 195 to 207 | 13 to 25 | 128 to 140 | 8 |
| Its seconds | 4.1 to 4.3 | 0.44 to 0.63 | 2.7 to 3.0 | |
| A daemon receives, 1 repository: flushes, and seconds until visible | 14 to 18, 0.21 to 0.32 | 6, 0.09 | 10, 0.14 | |
| The same with 8 | 78 to 83, 1.4 to 1.5 | 7, 0.12 | 66 to 69, 0.7 to 0.8 | |

The first two columns are on tmpfs, and the third is on ext4. An unchanged sync went from 1 flush to none.
100 small merges went from 21.5 s and 1,032 flushes to 0.84 s and 27, with a library that lets flushes overlap.

## Changes

The gains are counted in the trace of one repository. The changes were not timed apart.

| Change | Flushes saved |
|---|---|
| Only a commit that removes something flushes a device's block index. Opening flushes it only if a marker says that one may have been cut short | 6 |
| The working files, their directories, the pack and the commit's journal share one flush | 6 |
| A commit's records are not flushed. Its journal has the history's position, so recovery also finds a version that a later sync has superseded | 1 |
| A marker in the staging directory replaces the flush that preceded each batch | 1 per checkout |
| The staged files share one flush with their directory, and so do the renames | 2 per checkout |
| A checkout waits for a running commit of few blocks, so that there is one checkout and not two | 4 |
| Threads share a flush, and 16 passes run at once instead of 6 | None. With 8 repositories, the passes alone took 22 to 25 flushes to 16 to 20, together with the row above |
| Cached comparisons are not flushed, and the descriptions of new views share one flush | 10 per merged file |

**Why `syncfs`.** POSIX has no other call that covers several files. Writing each file with `sync_file_range` and flushing once relies on one file system's journal.
The price is that `syncfs` also writes other programs' data, which can take half a minute while somebody copies a card. So a few files shared only while the machine had at most 16 MiB unwritten, which [the allowance](#the-allowance) has replaced.
Linux reports that amount only for the whole machine.

**Which kernels.** `syncfs` reports errors of file data since 5.8, and by its change history those of the journal since 5.17; the second figure was not checked against the source. After a shared flush, each open file is asked for its own error.
**macOS** gets an `fsync` per file and one `F_FULLFSYNC`, with a plain `fsync` where that is rejected. That code was type-checked and never run.

**A view's description is still flushed,** with its staged file. Retention may release what it was merged from while a working file holds it.

## The allowance

The limit of 16 MiB was a cliff, and a trap: once nothing shares, nothing writes the unwritten data either. Now the thread that runs a flush compares costs. It shares if the machine has at most 8 MiB unwritten per waiting file,
which is about what a disk writes in the time of one fsync. With 40 MiB, a step then makes at most 4 flushes. With gigabytes it is as before. The 8 MiB are an estimate, and no real slow disk was measured.

With that, [one flush for the staged files and the journal](reconnect-critical-path.md), and a wait of a quarter flush for any number of members, three runs on tmpfs gave:

| Flushes | `52c917c1` | Now | Goal |
|---|---|---|---|
| `gannet sync`, 1 repository | 8 to 10 | 7 to 9 | 6 |
| 8 repositories | 15 to 22 | 13 to 22 | 8 |
| A daemon, until the files are visible, with 1 | 3 | 2, and once 4 | |
| With 8 | 5 or 6 | 5 or 6 | |

## What stands in the way of 6 and 8

The 7 flushes of one repository each order two steps: content, operation; received operations; received blocks; staged files with the journal, renames, records.
A run has 2 or 3 more if it also writes something that is rare, such as a new pack or the activity file.

- **Records without a flush** would save one. Recovery takes a file with the old content for an update that did not happen, so a user's revert after power loss would be overwritten. It also follows the moment at which the file is visible. Not built.
- **Received operations and blocks** share a flush only if they arrive together. A single sync asks for the blocks later.
- **With 8 repositories,** the history's writer takes the first commit alone and the other seven next, in both directions. Each concurrent commit also leases its own pack, and a new pack is a flushed commit of the index. One checkout out of step adds two flushes.
- **On a machine with much unwritten data** nothing is shared. Issuing those fsyncs concurrently would let the block layer merge them, and was not tried.
- A first clone of 4 files still makes 81 flushes (97 before), mostly in creating databases and their directories.

## Wrong guesses

- A flush first waited up to half a flush's time for every member of the previous one. With one repository that wasted 10 ms twice, since its next step waits for both of its flushes. It now waits a quarter.
- Racing `syncfs` against separate fsyncs cannot bound the delay: a process does not exit while a thread is in that call.
