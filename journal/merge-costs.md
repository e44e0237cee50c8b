# The cost of merges and updates

## Problem

A merge wrote every version to a file, parsed all of it, ran again under the rules of 0.3.0, and compared each head with each of its ancestors.
Every device computes a merge itself, so no result may change.

## Results

The device has 2 cores. The machine's load was 100 to 250 on 32 cores, which inflates CPU time by up to half. Figures of 0.4.0 without a mark are from a quieter day.

| Case | 0.4.0 | Now | Goal |
|---|---|---|---|
| 1 MB CSV file, last editor's sync in round 2: 10, 20 and 40 editors | 0.73 (8 editors), 3.7, 10.6 CPU s | 0.16, 0.20, 0.48 | 0.5 |
| Round 3 with 40 | Timed out | 0.56 | |
| 1.8 MB GeoPackage, 40 editors: rounds 1 and 2 | 0.44, 7.4 | 0.51, 1.04 | 0.5 |
| Two cells of a 100 MB CSV file | 11.7 CPU s, 654 MB | 1.5 to 2.1 CPU s, 108 to 125 MB | 2, 150 |
| 20 rows of a GeoPackage: written | 4.1 times the file | 205 MB file: 220 MB at the first merge, then 12 MB | 50 MB for 1 GB |
| A daemon's save beside 4,000 merged files | 0.3 to 0.4 CPU s | 0.01 to 0.02 | Constant |
| 4,000 small merges | 21 to 28 s | 11.5 s | |
| Commit of 103 MB of workbooks, both in one hour | 7.1 CPU s | 2.2 | A third |
| A renamed directory of 200 MB: the receiver writes | 200 MB | 0 | 0 |
| System calls per replaced, renamed and deleted file, both in one hour | 108, 109, 52 | 87, 94, 37 | |
| Catch-up of 30,000 operations by `sync`, both in one hour | 4.5 s | 3.8 s | 2 s |
| The same by a daemon | 5.0 s, 121 MB | 5.9 s, 207 MB | 2 s |

The changes to the engine were built together, and were not timed apart. The 1 GB file and the 300,000 operations were not run.

## Decisions

**CSV versions share chunks.** A version is cut after lines that their hash selects, about every 16 KiB. Each distinct chunk is stored, indexed and hashed once, and beyond 16 MiB it stays in a file.
A chunk that ends inside a quoted field is joined with the next. Shared chunks at both ends need no hashes, and the library's diff runs on the middle, with its own final pass over the whole.

**The second merge is skipped** if the rules of 0.3.0 find the same lineages, delimiter and columns, and every record is copied whole. They then write the same bytes or refuse, and either keeps the first result.

**Corrected copies.** Each ancestor is read once. In a CSV file, a row can be an update only if its record is more frequent in the head, which the differing chunks show.
In a database, the earlier form has the same key, so a superset of the findings needs no comparison. A comparison runs only if that superset has equal values in two rows without a common head.

**Databases are patches of one file,** through a SQLite VFS. The options for that file:

| Option | Result |
|---|---|
| Read pages from the blocks | Not built. An index lookup per row decrypts a whole chunk, and the integrity check makes one for every row |
| Change the last view in place | Not built. A reader may have it open, and the working file may still hold it |
| Keep one whole version, and compare each version's bytes with it | Chosen. It needs no trust and no flush. It costs the file's size for 14 days, and a purge must expand the views that use it |

**Views stay cached in a process** while a revision in their directory is unchanged, and no operation touches a concurrent path.

**A renamed file is kept in the staging directory** between its removal and its creation. No journal changes.

## How the results were checked

`files::released_merges` runs a fleet of both releases, and compares the bytes of each merge and the text of each refusal. A harness that linked both engines, and was not kept, compared bytes, lineages and refusals
in about 1,200 CSV histories (most with chunks of a few bytes) and 1,270 database histories, with 15,000 automatic merges. About 40 of its refusals were for corrected copies, which is thin.

- It found one fault: a connection with `immutable=1` reads the file's size while it opens. Replacing its methods afterwards made every version look empty, and the merge silently dropped rows. The VFS now does that in `xOpen`.
- The fleet test at first compared the files of a conflict too. Which has the plain name depends on the order in which contents arrive, in 0.4.0 as well.

## What stands in the way

[Later figures](merge-and-save-goals.md) replace those above.

- **GeoPackages with many editors** are linear, at about 8 ms per version: each is decrypted and compared, all its pages are checked, and its schema is parsed. Pages that equal the reference's could reuse its checks. Neither this nor the bytes that the first merge of a large GeoPackage writes has been worked on since: with 40 editors, two rounds took 0.80 and 1.47 CPU s on a loaded machine.
- **Edits far apart in one version** hash every record between them, and the library builds a table of those.
- **A save of a merged file,** or of a file with rows beside a merge that changed keys, still visits every merged file. A new process does so once: an unchanged `sync` beside 4,000 takes 0.4 CPU s.
- **The catch-up, a rename of 100,000 files, an append to an open log and a correction in a large CSV file** are continued in [checkout-stages.md](checkout-stages.md).
- **An edited workbook** is still searched whole.
- **Polling of open files** on macOS and Windows has only a unit test.

## Figures of 0.3.0, beside geodiff

These ran on a shared, overloaded machine with 32 cores. The scripts in `scripts/merging` need GDAL's Python package, and take the `gannet` binary as their first argument.

| Command | Result |
|---|---|
| `season.py --old-binary RELEASE_0_2_0` | 8 devices, 30 rounds, kills, peers and bundles: the expected rows and links on every device. No refusal with 0, 70 or 200 initial rows. With 70 the counts, up to 99, can look like ids, so another order of syncs may show the [question](../docs/merging.md#columns-that-may-hold-feature-ids) |
| `compare_geodiff.py cost --count 5` | 20 rows from each of 4 devices, 396 MB: the whole sync takes 1.8 to 2.4 s and 98 to 111 MB, and geodiff's rebase 10.5 to 13.8 s. The merge sends no content, and the next edit 10 to 14 kB for 61 new rows |
| `hostile.py` | Each of 9 damaged or costly databases is refused, or merged without running its code, within 29 s and 100 MB |
| `compare_geodiff.py rows --count 150` | See below |

| geodiff | Gannet | Cases | Reason for a difference |
|---|---|---|---|
| Merges | The same rows and links | 53 | |
| Merges | The same rows, other links | 58 | geodiff's links do not follow new ids. It refuses declared foreign keys, so its copy has none |
| Merges | Refuses | 9 | One side changed a row that the other deleted |
| Merges | Refuses | 3 | Both deleted a link from a table without a primary key, and one added a link |
| Conflict | Refuses | 27 | |
