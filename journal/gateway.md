# The WebDAV gateway

## The problem

No tablet could use Gannet. A camp that put `rclone serve webdav` over a working directory lost data: two tablets downloaded one GeoPackage and added 12 and 9 features,
and the second upload removed the first one's 12, with no conflict. Gannet saw one device that saved twice. Files that were not selected could not be browsed at all.

## What QField sends

This was read in `qfwebdavconnection.cpp` (QField 1dfa8825) and in QtWebDAV (0240d14). Neither was run.

| It | So the gateway |
|---|---|
| Uploads each file whose time differs from the listed one, whole, with no ETag or lock | Must tell an unedited stale file from an edit, and find the edit's base, by content |
| Downloads every file, and replaces the local ones | Must not list a conflict copy that is about to merge, or a `-wal` file of an earlier upload |
| Gives each file that it tried to upload the time of the next listing, also after a failure | Lists another time once after a failed upload. Without that, 5 of 12 seeds lost features on the tablet |
| Passes no port to its library, and aborts on a certificate error | Needs port 80 without TLS, or port 443 with a trusted certificate |
| Listed with `Depth: infinity` until January 2026 | Serves that, up to 200,000 entries. The first version refused it |

## An editor per client

| Option | Result |
|---|---|
| A device with its own key and home for each tablet | Not built. Each tablet would be a member with a copy of the history, its removal would rotate the keys, and its base would still be unknown |
| The last download is the base | 9 of 12 seeds of `qfield.py` fail: a download that the tablet dropped turns others' features into deletions |
| The last upload is the base | 6 of 12 fail |
| **Record every version that the client had, and let the content decide** | None of those fails |

The decision reuses `find_origin`, which a working directory applies to a save from an old buffer. Two things differ. The gateway knows every version that the client can have read,
so one received record proves the base. And what stays undecided gets a new name, where a working directory supersedes the update with a notice.

Wrong guesses, each found by a test:

- **Keeping the bases from before the last upload is free.** They protect a client with two copies of a project. But a tablet that deleted one of its two new features and corrected the other
  looked like such a copy, and both came back (1 of 20 seeds of 150 steps). `AUTOINCREMENT` separates the cases: an edit of the older copy has its own row under each id that the last upload added,
  and a deletion leaves a gap. A lower sequence proves that a file is no edit of a base. A CSV file has no such evidence, so there the case gets a new name.
- **`If-Match` proves the base.** davfs2 fetched the merge and stated its tag, while SQLite had edited cached pages of the older file, and the office's feature was deleted. Content now decides first.
- **Requests arrive in order.** An abandoned `PUT` that completes after the client's next one is an edit that deletes the newer rows. It is refused by its start time.
- **A shapefile's headers show a torn set.** A longer `.shp` beside the old `.shx` passed that check. The offset table's end is now compared when only one of the two is new.

On the final code, 36 new seeds of 150 steps lost no feature. In 33 every feature was in the one file, once. In 3 of the 18 with corrections and deletions, a tablet's upload was in doubt and got a new name.

The digest of an upload is stored before its commit, and the history supplies the version after a crash. Random kills never hit that interval in 12 seeds, so a trigger in the client's database tests it.

## Copied feature ids

A merge takes a file that follows all its heads for one that has the merged ids. A tablet's `nest_11.jpg` follows everything on the laptop, whichever database the tablet has.

| Option | Result |
|---|---|
| Nothing | In 2 of 40 seeds the photograph names another nest, with no conflict |
| Record the client's base in the operation, and have merges read it | Not built: 0.4.0 would merge silently, and the merge rules would gain a case |
| Check when the tablet next downloads, as a working directory does at an update | Not built: a tablet may never download again |
| **Commit the client's database again in the file's operation** | 120 seeds: 81 have the right nest, and 39 the question. No merge rule changes |

That *anchor* is written only if the name or a column has an id that the database has, so `IMG_11.jpg` and QField's `nests_20270110143000.jpg` cost nothing. It adds no block unless the file is a merged view.
If the ids have not changed since the client's base, the current file is the anchor, which avoids a merge with a very old version.

## What dav-server does

It is used for parsing, conditions, locks, ranges and XML. Its source showed five things that a repository cannot accept:

| It | Instead |
|---|---|
| Flushes an upload before it checks the length, deletes a directory file by file, and deletes a `MOVE`'s target first | Its file system calls have no effect. One commit follows once it has accepted the request |
| Answers a failed `read_dir` with an empty directory, which a sync tool takes for deletions | The listing is read before the response starts |
| Returns the tag of the path after a `PUT`, which may be that of a merge | The tag is that of the upload |
| Never ends a lock | Deadlines are kept beside it |
| Panics at an unclosed bracket in `If` | 400. litmus sent one, since two tags of 64 digits overflowed its buffer. Tags now have 32 |

rclone deletes the target after an upload that failed or whose size differs, as a merged file's does. So a client cannot delete a file whose last upload did not become its content.
That is kept in memory: an upload that never reached the daemon can still be followed by such a deletion, which `restore` undoes.

## Speed

`docs/gateway.md` has the figures. They are from an overloaded machine with the data in memory, so a disk's flushes are not in them: an upload has two for the client's bases, beside those of its commit.

| Change | Before | After |
|---|---|---|
| Up to 64 demanded files are examined in each pass, and no longer change the selection's digest. First read of one of 100,000 unfetched files, median, debug build | 1,150 ms | 34 ms |
| Databases above 128 MiB are compared by pages from temporary copies | A new name after each download | Merged |

A listing skips the index pages that lie within one subdirectory, so the root of 100,000 files takes 7 ms. A file is verified once and then read by range, so GDAL's reads of a 1 GB file take 1 ms each.
The first read in a repository whose content was deferred still changes the selection, and takes a full pass.

## Not done

- No tablet, no QField binary, and no Windows or macOS client has run.
- QField cannot use the self-signed certificate. A certificate authority that a tablet installs was not built, since it could then sign for any site.
- A client that downloads from one laptop and uploads to another may double a colleague's features.
- Two parts of a shapefile with equal record counts are committed one after the other.

## A compacted laptop that is offline

`test_compacted_laptop_merges_offline` failed in 9 of 64 runs, with a conflict and no lost row. Compaction kept a client's base, but dropped a block of the common ancestor of the file's current merge,
whenever the repository's seed cut that version into two chunks. It now keeps every version of a table that a client has.

That first cost a second pass over the history, and a first one in each sync that drops rebuilt blocks again. It now reads only the segments that the tree's index lists for those tables.

| `compact --dry-run` beside 300,000 operations, median CPU s of 5 | The pass | The index |
|---|---|---|
| No client | 0.70 | 0.71 |
| A client has a table with 11 versions | 1.30 | 0.64 |

Both kept the same bytes. Keeping only the versions from the common ancestor on was not built: the search for corrected records also reads up to 64 earlier ones.

## Times when the gateway was written

`scripts/measure-gateway.py GANNET_BINARY` ran a release build on loopback, with its data in memory, on a shared 32-core machine with a load average of about 100.
The repository had 100,000 unfetched files in 100 directories. It checks every answer.

| Request | Median | Slowest |
|---|---|---|
| List 1,000 entries: all properties; QField's three | 22 ms; 15 ms | 32 ms; 22 ms |
| List the root; the whole tree | 7 ms; 1.6 s | |
| Read a 4 kB file that only the relay holds | 34 ms | 0.6 s |
| Upload a photograph of 2.7 MB | 23 ms | 37 ms |
| Read 16 KiB of a 1 GB file | 1.1 ms | 4.5 ms |

| A file of 1 GB | Rate | The daemon's memory grew by |
|---|---|---|
| Upload | 353 MB/s | 21 MB |
| First download, which verifies it first | 768 MB/s | 51 MB |
| Second download | 1,073 MB/s | 3 MB |
