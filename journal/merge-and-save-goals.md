# The goals for merges and saves, at three sizes

## Problem

[The first changes](merge-costs.md) left three goals missed or not run, and none was checked at other sizes. Merged documents were also the last to appear in the main job's slowest syncs.

## Results

Release builds, through the command line, on a machine of 32 cores with a load of 50 to 160. Times are CPU seconds unless marked. **Before** is `b7e5dc1f`, run in the same hour. A range is of three or more runs.
The GeoPackages were on ext4, and everything else on tmpfs with the device on 2 cores. Row counts were checked after each merge of many editors and of a GeoPackage.

| Case | 0.4.0 | Before | Now | A tenth | Ten times | Goal |
|---|---|---|---|---|---|---|
| 1 MB CSV file with 40 editors, round 2 | 10.6 | 0.59 | 0.27 | 0.07 | 0.41 with 64, the most that merge | 0.5, linear |
| 100 small files merge, at 20 ms per flush: wall time | 21.5 | 0.81 | 0.95, with the same 25 flushes | 0.32 | 2.0 | 1 |
| One cell of a 100 MB CSV file after 12 updates | 9 | 0.51 to 0.56 | 0.55 to 0.61 | 0.07 | 2.25 at 500 MB | 0.6 |
| Two cells of it merge | 11.7, 654 MB | 1.3 to 1.6, 94 MB | 1.4 to 1.7, 94 to 116 MB | 0.22, 73 MB | Above the limit of 256 MiB | 2, 150 MB |
| 20 rows of a 1 GB GeoPackage merge: written, after the first merge | 4.1 GB | 64 and 75 MB | 31 and 33 MB | 13 and 25 MB | No disk for it | 50 MB |
| The commit that follows it: written | | 1,027 MB | 0.5 MB | 0.5 MB | | |
| 2,000 files renamed and edited, over the edit alone | 16 times | 1.1 | 1.5, and equal bytes | 1.3 | 1.2 | 1.5 |
| Commit of workbooks, per GB | 46 | 17 to 23 | 7.1 to 9.9 | 11 | 8.6 | 15 |
| An edit of one sheet of ten, in 9.4 MB | | 1.2 | 1.1 | | | **Missed** |
| A daemon saves a 100 kB table and merges two colleagues' rows: ms, and kB written | | 45 to 48, 685 | 39 to 43, 550 | | | |

Three rows were not changed, and differ only by noise: the small merges, the one cell and the renames. The one cell's earlier 0.92 s was that of a build without LTO on a busier machine. It meets its goal with no margin.
Nothing explains the fall of the merge's own writes for certain. They count whole folios of up to 1 MiB for each changed page, and so vary between runs: the smaller file wrote 8 and 20 MB before.

## Changes

| Found | Change | Gain by itself |
|---|---|---|
| A commit on a merged file wrote the whole edit to a temporary file, to compare it with the view. Only the merge had been measured | It opens the edit as a version: a patch of the kept database, or chunks that the view shares | The row of 1,027 MB. Its CPU time stays at 8 to 9 s |
| 60% of a commit of workbooks was `miniz_oxide` | ZIP members are inflated by `sirocco` | The row of workbooks |
| Each version of a merge read its whole delta chain and decrypted the base again | `VersionReader` keeps chains and blocks for one merge, for files of up to 8 MiB. A chain has all its ancestors | The row of 40 editors. Reading fell from 17% of the daemon's time to 10% |
| Every lock of the views replaced the revision, and created and removed a directory | Only a change does. Readers also keep their cached outcomes | Not timed apart |

| Decoder, on two sheets | Seconds per compressed GB |
|---|---|
| `miniz_oxide` | 11.3, 11.6 |
| `zlib-rs` | 6.3, 7.3 |
| `sirocco` | 2.3, 2.8 |

`flate2` can use `sirocco`, but `png` enables its default backend, which takes precedence. So gzip files still use `miniz_oxide`, which also yields more of a truncated stream.

## The main job's datasets

The guess that their merge is slow was wrong. Twelve office daemons of `workloads/field-season.toml` without media made 65 syncs under `perf`. The merge itself took 4.6 ms per sync, and all upkeep of views 10 ms, in a median
work time of 116 ms. What remains is flat: composing piece tables 1.2 ms, parsing 1.2 ms, and SQLite's locks. The run's timings were invalid, so only these CPU times count.

## What stands in the way

- **An edited workbook is still read whole.** [See below](#an-edited-workbook).
- **The one cell.** 38% is decrypting the previous version, to check that each block has the digest that its parent states before it is reused. 15% is the comparison with the updates, and 7% the search.
- **A merge of a 1 GB GeoPackage** takes 8 CPU s: 38% decrypts three versions, 12% is SQLite's integrity check, and 11% checks the pages. The first one still writes the whole file once.
- **A GeoPackage with 40 editors** takes 0.25 and 0.99 s in its two rounds, since every page of every version is checked.

## An edited workbook

One cell of one sheet of ten is edited, in 11.3 MB. CPU seconds of four successive commits, release builds on tmpfs at a load of 40. Each delta has the same size in all builds, and each build read its last version back.

| Build | Commit | `cat` |
|---|---|---|
| 0.4.0 | 1.43 to 1.57 | 1.30 |
| Before | 1.12 to 1.26 | 1.26 |
| Huffman symbols are decoded by a table of 10 bits, instead of bit by bit | 0.88 to 0.96 | 1.03 |
| The base takes the tokens of equal streams from the new file, and a length or distance finds its symbol by a logarithm | 0.60 to 0.70 | 0.76 |

The last two changes were not timed apart; `cat` has only the second. **The goal is missed:** the cost halved, and still follows the file. 29% tokenizes the new file, 24% verifies by encoding it again, about 30% is zstd over both forms, and 6% the search for links.
A delta's patch produces the token form of the whole file, so a reader needs all of it. Leaving unchanged members untokenized fits the format, but the first edit of each further sheet must then restart the chain and send all edits since its base again.
Bytes on thin links matter more. Skipping unchanged members in the search would need a stored hash of each, for those 6%.

## A command beside 4,000 merged files

One line is appended to another file. CPU ms of a new process, five runs each, release builds on tmpfs. Every command also reads the metadata of each file, so the last row is the least that it can cost.

| | `commit` | `sync` | `status` |
|---|---|---|---|
| As released | 82 to 84 | 164 to 170 | 88 to 91 |
| [An attempt](stored-views.patch): the file of outcomes has each view's digest, and the cursor up to which nothing needs a merge is stored | 51 to 61 | 62 to 79 | 56 to 71 |
| Beside 4,000 unmerged files | 19 to 22 | 30 to 34 | 23 to 28 |

**The goal is missed, and the attempt is not in the release.** It reads no view's description, but still parses all outcomes (21% of the sync) and builds an entry for each view (24%), so the cost stays linear.
Reading those descriptions is also how a new process finds a damaged one and merges it again, and the attempt ended that for a gain of 0.1 s. A constant cost needs the views in the tree index, and a layout that looks them up by path.
A daemon keeps both in memory, and takes 0 to 20 ms.
