# A save is compared with what the updates changed

## Problem

Each save of an updated file decrypted and parsed every earlier base, up to 16. One cell of a 100 MB CSV file took 9 to 12.5 CPU s after 12 updates, against 0.3 to 0.4 s with none.
Where a version was absent or too large, only prefixes were compared, which doubled rows (record9-2) or dropped them (known-B2).

## Options

| Option | Verdict |
|---|---|
| Decide every save from recorded hashes | Rejected. Hashes cannot tell a corrected row from a dropped one, or match rows across a change of columns, so documented outcomes would change. |
| Record only the sign of each change | Rejected. An added line that the file already had elsewhere would count as kept by a stale save. Each change has its count in both whole versions. |
| Parse both databases at each update | Rejected on the old cost of 0.35 s per version of 90 MB, which every receiver would pay. Only leaf pages that differ are read. |
| Accept a save that keeps every recorded change, and compare whole versions otherwise | Chosen. The outcome is that of 0.4.0 by construction, and the recorded changes are only a cache. |

`RecordedSave::is_edit_of_current` needs a record that was added after each base. An update that only removed lines has none, so 16 sampled lines then show that the save has the same columns.
Where whole versions cannot be compared, the recorded changes replace the prefixes.

Two checks found no difference: 1,500 random histories against `find_origin` in a unit test, and the notices of 900 saves of texts and databases after up to four updates on real processes against
release 0.4.0 (424 stale, 143 with a notice, 333 ordinary).

## Results

CPU seconds on tmpfs, in single runs on a machine with a load of 90. The new build has no LTO, and 0.4.0 has.

| Commit of one cell | 0.4.0 | Now |
|---|---|---|
| 100 MB CSV, no update | 0.37 | 0.46 |
| After 1, 4 and 12 updates | 2.9, 5.8, 12.5 | 0.63, 0.66, 0.66 |
| Peak memory after 12 | 218 MB | 51 MB |
| 10 MB CSV after 12 updates | 0.87 (an earlier run) | 0.12 |
| 500 MB CSV after 12 updates | Not run | 3.1; 2.2 with no update |
| 90 MB GeoPackage after 12 updates | 5.6 (an earlier run) | 0.50; 0.36 with no update |
| 2,000 files of 10 kB after an update, with the push | 2.55 | 0.98; 1.03 with no update |

The goal of 0.6 s was set beside 0.31 s with no update. Here that took 0.45 s, and a run on two cores of its own gave 0.59, 0.60 and 0.68 s. The comparison adds 0.15 to 0.2 s, for one pass that hashes
2 million lines, and nothing per update. The rest is the commit, which hashes the file, chunks it and searches it for secrets in separate passes.

| Cost | 0.4.0 | Now |
|---|---|---|
| Receiving one cell of the 100 MB CSV file, if it was read here | 0.19 | 0.47 |
| The same at 500 MB | Not run | 2.4, and 104 MB |
| Receiving 2,000 edited files that were read here | 1.2 | 1.5 |

A file that nothing has read on this device records nothing. The receiver could skip the lines in blocks that both versions share, except that it needs each changed line's count.

## What still reads whole versions

A save that changes or removes a received record, workbooks, shapefiles and images, a database with a table without rowids, and a file after a rename, a purge or the upgrade, until its next save.
The first commit after a merge of the 100 MB file still takes 5.4 s, of which 73% is `derive_lineages` and 2% this comparison.

## Size

Rust: 1,288 lines added and 97 removed. Of those, 280 are tests, the fuzz target and the simulation, and 80 the [formulas](bugs/files-26.md). Nothing could go, since the exact comparison stays for the other cases.
