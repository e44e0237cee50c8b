# Updating a database by its changed pages

## Problem

Twenty new rows in a 400 MB database arrive as a delta of a few kB. The update then decrypted and staged the whole version, copied the open database to see whether
it had an edit, and wrote every page again through SQLite's backup API.

## Options

| Option | Verdict |
|---|---|
| Write the changed pages into the file directly | Rejected unbuilt: it bypasses the journal and the WAL index, so open connections would keep stale pages |
| Apply a row changeset | Rejected unbuilt: the file would no longer have the version's digest, which is how an edit is detected |
| Write pages through `sqlite_dbpage`, in one transaction | Chosen. The piece tables of the two versions name the pages. It needs a compile-time option of SQLite; without it, all pages are copied |
| The same, with stored BLAKE3 subtree hashes, so that no update reads the whole file | Drafted, not measured. It needs rules for when the stored hashes are current, and one parallel pass proved fast enough |

Under the write lock, one pass hashes the file in 128 KiB subtrees, with the WAL's pages over it. That proves that the database has the old version. Rehashing the patched
subtrees proves that the result is the new version, before anything is written.

## Result

`taskset -c 0,1 scripts/measure-database-update.py GANNET 400`, on an idle machine, alternating the builds. Milliseconds until an open connection sees the rows, five updates a run:

| Run | 414655d | db02993 |
|---|---|---|
| 1 | 6077, 10507, 9290, 11451, 9903 | 368, 230, 156, 197, 197 |
| 2 | 5699, 8661, 9780, 8950, 8941 | 536, 174, 181, 183, 170 |
| 3 | 5913, 9469, 9814, 9629, 10252 | 265, 205, 204, 223, 180 |

One of 15 is above the goal of 500 ms, although the time includes the download. db02993 also has one worker per repository, which was not separated.
The commit that follows an update still copies an open database to compare it, after the rows are visible.

## One pass instead of two

The inspection and the update each hashed the whole file. The update now reuses the inspection's hashes of the segments that the log does not touch, if the file's
metadata is unchanged and was not racy. That also shortens the write lock. Skipping the inspection instead would take that lock for every retry on an edited database.
The reuse was later removed, because it could overwrite a write through a mapping ([known-B15](bugs/known-B15.md)).
Measured with the other changes of [local work](local-work.md), while three other workloads shared the disk:

| Run | f79097c | After |
|---|---|---|
| 1 | 245, 290, 263, 222, 208 | 217, 105, 159, 106, 140 |
| 2 | 290, 212, 227, 212, 224 | 202, 101, 136, 109, 115 |
| 3 | 251, 242, 216, 242, 240 | 214, 111, 104, 117, 133 |

The sample of 536 ms did not recur with either build. Why the first update is slower was not examined.
