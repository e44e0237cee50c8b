# The working directory

## Problem

Three things change independently: the files, the records of what they are based on, and the history. A
crash between any two must not look like an edit, and a user can write at any instant.

## Replacing a file

| Option | Flaw |
|---|---|
| Check the destination, then rename over it | A write between the two is lost, and so is everything that a process writes later through an open descriptor. |
| Hold a lease on the file throughout | Blocks the user's programs. |
| **Exchange, then check what came out** | Needs a journal. |

After `RENAME_EXCHANGE` the old file has no name that a program would open, so the second check is final. A
read lease, taken and dropped at once, tells whether a writer remains. The same probe keeps half-copied files
out of commits, which metadata alone cannot: a writer that is descheduled mid-file leaves it stable.

Recovery reads contents, not inode numbers, which FAT and restored backups do not keep. Where the evidence is
ambiguous it keeps content: a step is repeated, at worst bringing back a file that was deleted after the crash.

The first design had no fsync of the user's files. Reasoning about ext4's delayed allocation showed that
power loss after a commit can leave the file empty while its version is safe, and the next sync would publish
the empty file. Files changed in the last minute are now flushed, in parallel with the store's own fsync.

## Records

One SQLite row per file, read on one thread while the others walk. One blob per directory would load faster,
but rewrites a flat directory of 100,000 files on each commit. A profile of `status` on 100,000 files has 45%
in `fstatat`, 14% in `getdents` and about 10% in SQLite, so the rows stay.

| Change | `status`, 100,000 files, 2 cores |
|---|---|
| First version | 0.31 s, and 0.99 s the first time after the first commit |
| Store the cursor of a plan that needs no file change; commits of 1,000 files index the tree themselves | 0.17 s |

The first version compared every record with the tree whenever no sync had run yet. Skipping `getdents` for
directories with an unchanged mtime could gain up to 14% more, and was not built.

## Writing large files

On the test machine, a fresh page-cache page is expensive: `dd` of 2 GB took 3.0 and 6.4 s through the cache,
and 1.9 and 2.3 s with `oflag=direct`. That suggested direct I/O, which won against plain writes and lost
against dropping pages behind the write.

| Checkout, 2 cores, alternating runs, loaded machine | Wall s | System s | RSS MB |
|---|---|---|---|
| 2 GB, page cache with early writeback | 2.21, 2.20, 1.56 (7.27 on untouched memory) | 1.5 | 72 |
| 2 GB, `O_DIRECT` from a writer thread (commit db5c5ff) | 1.87, 1.28, 1.69 | 0.7 | 95 |
| 1.5 GB, the same | 1.88, 1.95, 1.96, 1.98 | 1.2 | 89 |
| 1.5 GB, **page cache, dropped behind the write** | 1.61, 1.69, 1.64, 1.54 | 2.1 | 65 |

## Many small files

Up to 32 files get an fsync each. Larger batches, of up to 8,192 files, share one `syncfs` before their renames
and one after. `syncfs` also waits for other programs' writes, which is why small batches avoid it. Creating
files in the one staging directory is 17% of the CPU samples; sharding it was not tried. A checkout just
after `rm -r` of 100,000 files took 11, 29 and 55 s of system time in three runs. The cause was not profiled.

| Clone of 100,000 files of 4.5 kB, 2 cores | Peak RSS |
|---|---|
| First version | 330 MB |
| Box each task's record; filter and sort the tasks without copying them | 238 MB |
| Look paths up 4,096 at a time, and keep only the path of a file that waits | 213 MB |

With files of 1 to 64 KiB (40% zeros, from a peer on the same four cores, no LTO), heaptrack shows a peak of only 130 MB in use: 45 MB of
received blocks, about 48 MB of SQLite caches and 27 MB for the checkout. The rest of the RSS is mostly freed memory that glibc keeps. None of
these changes had a gain beyond the spread of the runs, or enough runs to show one, and none was kept:

| Change | Peak RSS | Runs |
|---|---|---|
| None | 226 to 287 MB | 10 |
| `malloc_trim` after each checkout during the transfer | 219 to 288 MB | 6 |
| All those checkouts on one thread, on the wrong guess that several arenas each kept a plan | 241 to 279 MB | 3 |
| 16 MiB of unwritten blocks instead of 32, which doubles the fsyncs | 230 to 256 MB | 3 |
| `MALLOC_ARENA_MAX=2` | 226 MB, in 21 s instead of 17 to 19 | 1 |
| `MALLOC_MMAP_THRESHOLD_=2000000` | 228 MB, in 26 s | 1 |

A second profile, with incompressible files on two cores, had 164 MB in use: 68 MiB of received blocks, about 45 MiB of SQLite caches and
21 MiB of planned tasks. Of these only the plan had no bound. Two changes were kept:

| Change | Peak RSS, MB | Time on a shared disk, s |
|---|---|---|
| None | 290, 277, 284 | 34, 23, 26 |
| A planned task keeps only its path and size, and records are compared as a stream | 266 | 28 |
| That, and 16 MiB of unwritten blocks | 222, 217, 239, 212 | 25, 27, 31, 35 |
| Those, and 4,096 files per batch (not kept) | 218 | 23 |

By itself, 16 MiB takes a bare clone of 3 GB from 103 to 71 MB, in 4.5, 4.4 and 4.2 s against 4.1, 4.4 and 4.2 s.
A checkout still holds the path of each file that it must write or that waits for content.

## Disk use

| Option | Bytes per working byte | Why not the default |
|---|---|---|
| **Files and blocks** | 2.00 for incompressible data | |
| Reflinks | | Blocks are encrypted, so they share no extent with the file. |
| Drop blocks, and encrypt the working file again to serve them | 1 | An edit in place destroys the committed version before Gannet sees it, after peers were told that it is held. Not built. |
| Drop blocks that another holder has (`gannet compact`) | 1.00 | The device stops serving peers, and refills a relay only with current files. |

## Selection

`clone --no-content` applies to that run only, as `sync --no-content` does. A tablet opts out of the rest with
its first `pin`. A file that is in the directory is always kept current, whatever the rules say, since a silently
stale file is worse than a download.

On an idle machine, `shapes --only small-files` alternately at `b2411c3` and `b6610d9` shows a cost that the loaded runs hid. Into a directory, RSS went from 267, 258 and 246 MB
to 216, 191 and 203, and the rate from 150, 187 and 186 MB/s to 150, 146 and 140. The doubled fsyncs are the likely cause, which was not isolated. The change stays,
because 256 MB is a device's limit and the nearest peer is over 20 times slower.
