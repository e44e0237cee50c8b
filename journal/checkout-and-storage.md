# Checkout and storage: the goals, at three sizes

The device has 2 cores, and every final file was compared. "Before" is `b7e5dc1f` or `3acc6eda`, and "now" `1c148353`. Single runs unless a range is given.
Bold times are from an idle machine with thin LTO. The others are from one with a load of 50 to 100 on 32 cores, without LTO. Both have ext4 without a journal.

| Case | 0.4.0 | Before | Now: a tenth | Now | Now: ten times | Goal |
|---|---|---|---|---|---|---|
| 300,000 operations into a directory, `sync` | 48 s | **29 s**; 21 s | 3.0 s | **31 s**; 23 s | Needs 20 GB | 20 s: **missed** |
| The same by a daemon | 51 to 73 s | **36 s** | 3.2 s | **33 s**; 37 s | | 20 s: **missed** |
| `cp -r` and `syncfs` of the result | 11 s | **11 s** | 0.5 s | **7.3 s**; 4.4 s | | |
| A renamed directory of 100,000 files, at the receiver | 30 s | **2.9 s** | 0.5 s | **2.7 s**; 3.3 s | Needs 10 GB | 3 s |
| [Flushes](flush-intents.md) of `sync` with 1 repository, median | 26 | 9 | | 6 | | 6 |
| With 8 | 45 | 16 | | 14 | | 8: **missed** |
| A daemon's flushes until visible, with 8 | | 4 or 5 | 2, with 1 | 3 | 16 to 18 | |
| [A clone of 200 photographs](media-stored-once.md): written; kept | 2.0; 2.0 | 2.03; 2.01 | 1.07; 1.03 | 1.03; 1.01 | 1.04; 1.01, at five times | 1.1: since [missed on ext4](media-stored-once.md#from-a-hard-link-to-a-clone) |
| A daemon's save or update beside 4,000 merged files, CPU s | 0.3 to 0.4 | 0.02 to 0.03 | 0.01 | Up to 0.02 | Not run | Constant |
| The same by a new process | | 0.43 | 0.03 | 0.19 | Not run | Constant: **missed** |
| `evict` of one file beside 300,000 operations, CPU s | | | 0.12 | 1.0 | | |
| Its `purge` | | | 0.66 | 5.9, and 696 MB | | |

The rename met its goal before, on an idle machine. Nothing was changed for it, or for merged files here.

## What stands in the way

**The catch-up is bound by the kernel.** On the idle machine it takes 26.5 s of system time and 13 s of user time, so even two full cores would need 20 s. `cp` takes 6 to 9 s of system time for the same files.
In the profile of the loaded one, renames are about a quarter of the installing phase, creations a fifth and the unread links a fifth, and both cores together are 1.0 to 1.2 busy: creations and renames take the staging directory's lock.

- Listing the unread links once per batch saves four lookups per file, and was expected to save 3 s. **No gain showed** in wall or system time, and the profile was not repeated.
- What is left to try is to stage each new directory whole and rename it once. That saves the rename and the lock for two thirds of the files. Recovery reads one slot per file, so it needs a new kind of journal entry.

**A later attempt gained nothing.** On another loaded machine the same code took 13 to 14 s of system time and 14 s of user time, with 0.5 to 1.7 cores busy while it installed files.
Its wall time was 24 s on the shared disk, and 17 to 25 s on ext4 on a loop device in memory. So half of the 26.5 s above belongs to that machine, and the goal is still not shown on a real disk. Every file was compared.

| Files per batch, two runs each in memory | Wall s | CPU s |
|---|---|---|
| 2,048 | 21, 25 | 27, 29 |
| 8,192, which stays | 23, 21 | 27, 25 |
| 32,768, with 50 MB more memory | 20, 18 | 27, 25 |

The wall times vary as much with the load. A C model of the staging and renaming threads alone, with 120,000 files on 2 cores, bounds what other layouts can gain:

| Staging, three runs | Wall s | System s |
|---|---|---|
| One directory, as now | 5.2 to 6.1 | 6.6 to 6.9 |
| One thread creates the files | 4.7 to 6.0 | 5.4 to 6.4 |
| Long slot names, for shorter searches of a directory block | 5.2 to 5.8 | 5.8 to 6.3 |
| `O_TMPFILE` and `linkat`, to allocate outside the lock | 5.5 to 5.8 | 5.9 to 6.6 |
| A directory per thread and batch | 3.6 to 4.3 | 4.5 to 4.9 |
| Each new directory is staged whole | 2.5 to 2.8 | 2.8 to 2.9 |

Only the last two gain, about 2 and 3 s. Both change where recovery finds a slot, and were not built. The first 8 s still write no file.

**Eight repositories** need 7 to 10 flushes of Gannet's own. The rest are SQLite's checkpoints at the exit, which [a longer log](flush-intents.md#a-longer-log-at-the-exit) has since made rarer.

**A new process** scans the directory and visits each merged file once, which is 45 µs per file.

**Custody and purges are not on the change feed.** In `evict`, reading the authors is not among the 16 largest entries of the profile: 31% is the search for the path's earlier versions, which decrypts the history.
A purge lists all versions several times, which is 64% of its time. An index from paths to versions would serve both, and a stale one would let a purge miss a version. It was not built.

## Structure

| Item | State |
|---|---|
| One SQLite b-tree reader; an enum for a full disk | Done earlier |
| `end_conflict`, 247 lines | Now in `resolve.rs`, in seven functions |
| Names | Dropped blocks are *evicted* in the store and the working directory. `rebuild.rs`, `rebuild_wanted_blocks` and `reconcile_membership` replace their former names. `RELEASED_TREE_BYTES` and `Rules::Released` remain |
| Side files as tables | `pairings/` stays, since it must outlast a rebuilt state database and be removable on a full disk. `refusals/` stays, since `status` writes it without the lock. The JSON files in the home were not converted |
| Sentinels | The inode `u64::MAX` is a stored encoding behind one trait, and the zero id of a removal is in signed operations. Neither became an enum |
| One ignore engine | [Rejected](scanner.md): either would change what an existing file means |
| Outside assumptions | All six have their guard in the code: `syncfs` on FUSE and on old kernels, the pinned zstd, the polling of open files, `F_FULLFSYNC` on SMB, and the descriptor limit with FSEvents' `mount`. None ran on a Mac or on Windows |
