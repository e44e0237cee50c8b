# Comparisons with other systems

## Problem

The goal is twice the best of git, rsync, Syncthing, Hypercore and Automerge, wherever the link leaves that room. The earlier comparison had bare repositories, no media,
and a byte proxy without slow start, and its scripts were not in the repository. So it showed neither a checkout nor a real TCP connection.

## Method

`scripts/compare-peers.py` gives each system the same seeded files on a per-packet link, and checks every file. [Benchmarks](../docs/benchmarks.md#other-systems) has the cases and settings.

The runs below are of `a9bc2f69`, with seeds 601 to 603, on an idle 32-core AMD EPYC virtual machine with ext4 and BBR. Up to three cases ran at once on separate cores, and a lock gave the disk to one timed loopback transfer at a time.
The `edits` case, which counts bytes, and Syncthing's catch-up had their data in memory. 100 GB of memory was touched once beforehand, since the first touch of a page faults in the host.
During seed 602 the machine's cores waited 126 s in all for the host, against 1.4 and 2.5 s in the others. The emulator delivered at most 1.9% of the packets late in the reconnects and the case with photographs.

Versions: git 2.56.0, rsync 3.5.0, Syncthing 2.0.15, Hypercore 11.43.2 with Corestore 7.16.1 on Node.js 24, and Automerge 0.12.0.

### Settings that favour the others

The first settings flattered Gannet. These are single trials on a loaded machine, at 600 ms.

| System | Change | Effect |
|---|---|---|
| git | `TCP_NODELAY`, by a preloaded library, since it has no such setting | An unchanged sync went from 2.46 to 1.26 s, and one with changes from 5.0 to 3.2 s. **A stock `git daemon` has the slower times.** The byte proxy had hidden Nagle's algorithm |
| rsync | `TCP_NODELAY` on both sides | 7.6 to 5.1 s, and 9.8 to 5.8 s |
| Syncthing | QUIC on links without loss | 3.4 to 2.2 s, and 7.2 to 5.8 s. With 0.5% loss QUIC took 215 s against 27 s, so that case keeps TCP |
| Automerge | A CSV file is a list of rows, not one value | 1.44 MB to 107 kB, and 8 or 9 s to 3.8 s |
| Automerge | Ten earlier commits | With fewer, it sent its whole document: 5.5 MB for 5 rows, against 1.4 kB |

Against the stock git and Automerge with whole files, the reconnect with changes would show a lead of 3.

### Limits of the comparison

- Each history has one author, and a reconnect has one commit per repository. No repository has changes on both sides, so nothing is merged.
- Hypercore and Automerge run behind small programs that were written for this comparison. Hypercore's sends whole versions and writes files only after the download. Hyperdrive, automerge-repo and Git LFS were not run.
- Syncthing's catch-up has **no result**. All three runs were stopped after 250 to 273 s, setup included. With 30,000 operations it took 31 s on a loaded machine.
- Automerge is left out of the catch-up into a directory. It had not finished after 77 CPU s, and a profile of 3 s was all in `OpSet::splice`. Loading the whole document anew might be faster, and was not tried.
- The catch-up into a directory has 100,000 operations, not 300,000, so that all systems fit in one pass.
- The CPU time of git's and rsync's servers has a resolution of 10 ms.

## All runs

Cells are seeds 601, 602 and 603. Each figure of the `reconnect` case is the median of three syncs.

| Seconds | Gannet | Over TCP | git | rsync | Syncthing | Hypercore | Automerge |
|---|---|---|---|---|---|---|---|
| Unchanged | 0.72, 0.72, 0.73 | 1.30, 1.32, 1.30 | 1.28, 1.30, 1.29 | 5.10, 5.11, 5.10 | 2.23, 2.23, 2.24 | 1.81, 1.81, 1.81 | 1.20, 1.20, 1.20 |
| The same after every file was read | 0.76, 0.82, 0.77 | 1.36, 1.44, 1.36 | 1.28, 1.29, 1.27 | 5.10, 5.12, 5.11 | 2.24, 2.25, 2.22 | 1.81, 1.82, 1.81 | 1.20, 1.20, 1.20 |
| 90 files up, 500 down | 1.59, 1.64, 1.60 | 3.92, 3.96, 3.89 | 3.20, 3.28, 3.16 | 5.81, 5.82, 5.80 | 5.83, 5.78, 5.70 | 8.90, 9.09, 9.22 | 3.79, 3.95, 3.80 |
| Tables | 1.31, 1.42, 1.36 | 1.99, 2.09, 2.12 | 2.93, 2.16, 2.06 | 7.18, 6.23, 6.63 | 16.4, 15.3, 15.4 | 27.0, 25.0, 26.2 | |
| Tables and photographs | 12.4, 11.2, 12.9 | 19.4, 21.3, 18.7 | 15.4, 17.2, 14.6 | 31.0, 18.0, 18.5 | 30.3, 27.9, 28.5 | 45.3, 44.7, 45.0 | |
| Its received tables are visible | 1.37, 1.43, 1.35 | 2.60, 2.05, 1.98 | 15.2, 17.2, 14.5 | 5.61, 4.91, 5.19 | 27.8, 26.5, 24.0 | 45.3, 44.7, 45.0 | |
| Catch-up into a directory | 6.90, 6.11, 6.06 | | 15.3, 18.2, 15.6 | 5.31, 5.69, 5.45 | | 23.6, 23.8, 20.1 | |
| The same with a final `syncfs` | 6.91, 6.11, 6.06 | | 15.9, 18.8, 16.1 | 5.75, 6.13, 5.90 | | 24.0, 24.3, 20.5 | |
| Bare catch-up | 0.59, 0.79, 0.60 | | 13.2, 13.5, 14.0 | | | 37.4, 44.6, 39.9 | 1.95, 2.17, 1.84 |
| Photographs | 2.40, 2.82, 2.49 | | 7.99, 9.15, 8.25 | 1.32, 1.64, 1.63 | 4.79, 4.72, 4.60 | 7.25, 7.51, 7.09 | |
| The same with a final `syncfs` | 2.40, 2.82, 2.49 | | 8.28, 9.49, 8.59 | 1.59, 2.04, 2.05 | 5.13, 5.04, 4.93 | 7.58, 7.84, 7.46 | |
| One file of 1 GB | 2.17, 1.93, 1.79 | | 8.35, 9.46, 7.77 | 1.20, 1.30, 1.25 | 2.59, 2.69, 2.59 | 7.27, 7.82, 6.68 | |
| The same with a final `syncfs` | 2.17, 1.93, 1.79 | | 8.63, 9.72, 8.01 | 1.53, 1.56, 1.57 | 2.85, 2.96, 2.77 | 7.61, 8.03, 6.89 | |

Gannet's nine unchanged syncs took 0.70 to 0.74 s, and its nine with changes 1.56 to 1.64 s.

| | Gannet | Over TCP | git | rsync | Syncthing | Hypercore | Automerge |
|---|---|---|---|---|---|---|---|
| Server CPU ms, unchanged | 3.6, 4.7, 3.3 | 2.4, 3.1, 2.5 | 53, 53, 53 | 63, 74, 63 | 56, 56, 59 | 6.9, 7.5, 8.6 | 0.34, 0.40, 0.43 |
| Server CPU ms, with changes | 16, 18, 16 | 13, 17, 14 | 204, 224, 213 | 153, 173, 133 | 1,396, 1,606, 1,423 | 229, 277, 235 | 10, 12, 9.7 |
| kB of that reconnect | 257, 261, 255 | 248, 250, 245 | 192, 221, 245 | 380, 378, 377 | 1,611, 1,476, 1,424 | 1,678, 1,529, 1,449 | 107, 107, 107 |
| kB of the tables | 29, 29, 29 | 24, 25, 25 | 36, 36, 34 | 263, 282, 258 | 5,556, 5,640, 5,632 | 7,802, 7,718, 7,796 | |
| kB of a sync with no edit | 2.47, 2.51, 2.44 | 1.19, 1.19, 1.19 | 1.18, 1.18, 1.18 | 2.68, 2.78, 2.78 | 15, 18, 19 | 1.77, 1.87, 1.87 | 0.69, 0.69, 0.69 |
| With an edit of a 170 kB CSV file | 2.84, 2.88, 2.86 | 2.12, 2.25, 2.25 | 2.17, 2.17, 2.17 | 4.84, 4.75, 4.89 | 50, 43, 47 | 175, 175, 173 | 1.39, 1.39, 1.39 |
| Of an 11 MB CSV file | 2.65, 2.66, 2.66 | 2.16, 1.91, 2.16 | 2.43, 2.50, 2.49 | 39, 39, 39 | 1,076, 982, 1,077 | 11,441, 11,436, 11,489 | 1.76, 1.75, 1.75 |
| Of a 170 kB database | 4.66, 4.02, 4.27 | 3.91, 3.21, 3.45 | 4.06, 3.36, 3.87 | 16, 15, 19 | 132, 133, 132 | 168, 166, 166 | |
| Of an 11 MB database | 4.18, 6.50, 4.27 | 3.45, 4.80, 3.58 | 4.08, 4.99, 4.00 | 76, 98, 80 | 1,953, 2,032, 2,144 | 9,758, 9,636, 9,766 | |

An earlier pass, at `595d2d97` with seed 501, exceeded its time limit in the catch-up and lost its reconnects' output. Its bare catch-up took 0.54 s against Automerge's 2.56 s.

## What stands in the way

Profiles are from a loaded machine, and those of reconnects from `6283c9bc`. None showed a cheap and safe gain, so no product code was changed.

| Miss | Measurement |
|---|---|
| Unchanged: 1.7 | One round trip against two permits exactly 2.0. The other 0.12 s are the process's start and the scan of 8,000 files, which take 0.10 to 0.13 CPU s. Automerge's program is resident and scans nothing. A scan during the first round trip would cost each uncommitted edit a second one |
| The same after reads: 1.5 to 1.6 | Each update that a program has read is examined and flushed once more, before the first packet |
| 590 files: 2.0 | A fetch takes two round trips, which permits 2.7. The client uses 0.42 to 0.47 CPU s, mostly to check out 500 files after their arrival. That profile is flat: staging 13%, installing 12%, the tree 12% |
| The same over TCP: slower than git | One connection carries 250 kB through slow start, and git has eight. Files of up to 4 KiB travel whole, so Gannet sends 2.4 times Automerge's bytes |
| Tables: 1.5 to 2.2 | Two round trips against git's three permit 1.75. A fetch in one round trip would permit 3.5, and is not built |
| Tables and photographs: 1.1 to 1.5 | 10 MB at 10 Mbit/s and two round trips take 9.2 s, which permits 1.6 to 1.9. Gannet takes 1.2 to 1.4 times that |
| Catch-up into a directory: 0.8 to 0.9 | rsync uses 4.7 to 5.0 CPU s only to write the final files. Half its time is 5.5 CPU s on two cores, and Gannet uses 7.8 to 9.0, since it also verifies and stores 100,000 operations. 48% of that is in the kernel, and no function has more than 4% by itself. It leads git by 2.2 to 3.0 |
| Clones: 0.55 to 0.70 | On ext4 each byte is [written twice](media-stored-once.md). `dd` wrote 2.1 to 2.4 GB/s on such a machine, so that alone takes 0.9 s, and half of rsync's time is 0.6 to 0.8 s. Gannet uses 2.9 to 4.3 CPU s against rsync's 1.2 to 1.6: 57% in the kernel, and 19 to 23% to hash and decrypt. It leads Syncthing by 1.2 to 1.4 for one file, and by 1.7 to 2.0 for photographs |
| Server CPU: 0.1 and 0.6 | Automerge's server has no handshake, signature check or flush. Gannet leads the next best by 1.6 to 2.6 when unchanged, and by 8 to 10 with changes. Not profiled |
| Bytes of one edit: 0.5 to 1.0 | A sync with no edit already takes 2.5 kB, of which 1,450 bytes are the padded first flight. Half of the best system's figure is 0.7 to 2.0 kB, and half of Automerge's is less than Gannet's empty sync over TCP. Over TCP Gannet is within 4% of git or below it |

## Wrong guesses

- That the earlier 2 round trips of git would hold on a real link. They need `TCP_NODELAY`.
- That checking the files would not affect the next sync. Gannet tracks which updates were read, so the check now leaves access times alone, and the reads are a step of their own.
