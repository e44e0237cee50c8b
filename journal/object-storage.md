# The catalog, sealed history and the rebuild

**Problem.** A relay needed local disks for all content, served nothing for 10 hours after a restore of 80 TB, and read
its log once per segment in a cold catch-up. `docs/object-storage.md` describes what was built. Content is in `sealed-content.md`.

**Decision.** One head object with 256 shards is the catalog. History is sealed into packs that repositories share, twice: into the bucket,
and into a local directory for reads. A rebuild restores repositories on demand, and holds a device's request back meanwhile.

## The goals

The bucket is SeaweedFS on loopback, behind a proxy that adds 100 ms to each request. Except for the ingest and the 1 TB, the machine had a load average of 35 to 70 on 32 cores, so times are upper bounds and counts are exact.
[The last changes](relay-limits.md) have the attempts at each miss.

| Case | 0.4.0 | Now | Goal | What stands in the way |
|---|---|---|---|---|
| A push at p50, in three runs | No bucket | 5.2 to 8.6 ms, against 6.5 to 7.8 without; with a file 19 to 24, against 13 to 22 | The same | It makes no request. |
| A cold file | | A photograph takes 1 request. 260 MB take 1.8 s, against 0.9 s from the cache. | 2, then the link's rate | |
| Writes per GB, for equal repositories; by Zipf's law | | 36; 44, of which 9 for history are computed. The 44 were not measured again. | Under 50 | |
| From the start on an empty machine until a repository of 20 GB is cloned, in a bucket of 80; 800 TB | 10 hours or more | 4.1 to 4.3; 9.3 to 10.1 s | 60 s, whatever the total | |
| The same for a repository of 1 TB | | 42 to 43 s | 60 s | Missed above about 1.4 TB. The index has one writer. |
| The same while 5,000 daemons ask for all of 18.7 GB of history | | Up to 266 s | 60 s | **Missed.** The log has one writer, and requests are served in order. |
| Content that devices upload again | All | That of the last 5 minutes | The lost spool's | |
| Ingest through the network, on 8 volumes of 200 MB/s | 141 MB/s | 579 to 698 MB/s, and 748 to 965 on long connections | 1,200 | **Missed.** The lock of the block engine. |
| Disk reads of a cold catch-up of 1,890 segments | 1,950 | 7 | 20 | **Missed right after a start:** 47, for the repositories' states. |
| Erasing one file beside 100 million entries | A scan of the index | 0.3 s, 5 reads and 4 writes | Only its packs | |
| 100 million index entries | | 59 bytes each; 144 MB of memory, and 822 MB while it seals 277 MB into a bucket in memory. Scaled to 800 TB, 3.0 TB of disk with a spool of four days. | 4 TB and 64 GB | |

## A rebuild as the total grows

`fill_bucket` (an example of `gannet-bucket`) adds packs with real trailers and one byte per block. Only what such a rebuild reads is at full size: the repository's packs, its shard of the catalog and the spool's copies.
20,000 other packs keep the background workers busy. The history is small. Each cell is the range of three runs, in seconds from the relay's start until a new device has cloned and compared four photographs.

| Total | The repository | At first | With the background paused | And 160 instead of 64 threads |
|---|---|---|---|---|
| 11 MB | 11 MB | 2.2 to 2.3 | | 2.2 to 2.3 |
| 8 TB | 20 GB | 8.9 to 12 | | |
| 80 TB | 20 GB | 7.5 to 10 | 5.1 to 5.6 | 4.9 to 6.0 |
| 800 TB | 20 GB | 19 to 20 | 11 to 12 | 10 to 11 |
| 80 TB | 200 GB | 39 to 52 | 21 | 13 to 14 |
| 80 TB | 1 TB | | 94 to 103 | 56 to 71 |

**The wrong guess** was that workers which are reserved for requests give those priority. They shared the index's writer with 16 others: the relay had indexed 5.9 million blocks by the time it served a repository of 0.8 million.
The part that grows with the total is the copies' trailers.

## First results

The machine was shared, at a load average of 80 to 150 on 32 cores, so times are upper bounds and counts are exact. Each case ran once unless it lists several values.
The bucket is SeaweedFS 4.18 on loopback behind `gannet-bucket`'s proxy, at 100 ms per request. The load is `gannet-relay-load`.

| Case | Before | After | Limit |
|---|---|---|---|
| A push of one operation, p50 and p99 in ms, two runs of 600 | 15, 72; 18, 207 without a bucket | 21, 133; 18, 99 | The same as without |
| A push with a file of 150 kB, two runs of 120 | 34, 97; 31, 71 | 40, 136; 39, 95 | The same |
| A lost machine, 4,000 repositories and 1 GB: until it listens | 10 hours at 80 TB, extrapolated | 1.1 s | 2 requests; it makes 10, with the probe |
| Then a sync of a given repository with one file, p50 and the slowest of 30 | | 0.56, 0.61 s | 4 dependent requests: 0.4 s |
| Until all 4,000 are restored, with 8 background workers (now 16) | | 64 s, 8,500 reads | Not on a device's path |
| One repository of 1 million segments and 597 MB, on 8 cores | 43 s at 43 µs each | 17 s, 580 reads | 36 rounds of requests: 3.6 s, and admission on one thread |
| Content that devices upload again | All | The lost spool's, by a process test | The same |
| Catalog of 12.5 million packs, or 800 TB, in memory (`measure_catalog`) | | 102 MB, with a head of 102 kB | |
| There: a takeover and one repository's 313 packs | | 2 reads, 1 write, 15 ms | The same requests |
| There: a commit of 8 packs of random repositories | | 1.43 writes, 7 ms | 1 write |
| Cold catch-up of 1,890 segments in 7 of 4,000 repositories, disk reads with a warm index | 1,916, 1,919, 1,916 | 10, 11, 9 | 7 |
| The same right after a start with an empty page cache | 1,989, 1,990, 1,987 | 101, 82, 75 | |

- A push makes no request. The relay of the second column was given `--spool-age 1s`, so that sealing ran beside the pushes. Files were 6 to 8 ms slower in both runs; the cause was not measured.
- **Miss: 20 reads right after a start.** An unchanged sync of the same 7 repositories then costs 75 to 100 reads, all in SQLite, for their states. Only a state that is stored in one piece would remove them.
- The 9 to 11 reads are the best case, with one pack per shard. A relay that has run for long has a logarithmic number of packs per shard and of recent packs, and needs a read for each that has the repository. That was not measured.
- The time to serve a repository grows with that repository, not with the total: about 3.5 million segments fit in a minute.
- Reads were counted by the `blkio` controller of the relay's cgroup. The copy took 679 MB beside a log of 717 MB, and 20 s to write.

## The catalog

The options were computed, and only the last was built. The budget is 50 writes per GB: at 84 GB a day, 4,200 writes.

| Option | Writes per commit | Why not |
|---|---|---|
| One object with all rows | 1 | It is 102 MB at 800 TB. |
| One object per repository | 1 per repository | It doubles the writes, and fencing needs a put to each of 40,000. |
| A numbered log of changes, by `If-None-Match` | 1 | Once old entries are deleted, a paused relay can create its next number again. A rebuild replays the log. |
| A head with the latest changes, and shards | 1, and a shard per 16 to 19 changes | |

- **A failed put is never undone.** It may have succeeded, or may still arrive. The change stays in the head in memory, and the next put includes it. After a conflict the relay reads the head, and continues if it has its own session.
- **Reserved numbers** make an upload that was never committed deletable without a listing, which a purge needs. The first version reserved 512, and each start deleted as many absent keys.
  On a loaded SeaweedFS that request outlasted its timeout and failed `relay flush` for up to 180 s, by the server's log. Now it is 80, at the cost of a put of the head after 64 uploads.
- A wrong bucket accepts a put too. If the right one returned before the commit, the catalog listed a pack that it lacked. Each upload is now followed by a read of the head and of one byte, which the measurements above do not include.
- A 404 is a loss only between two reads of the relay's own head, since a wrong bucket answers 404 too.
- No multipart uploads: a pack is far below the 5 GB of one put, and an abandoned part would escape a purge.

## History

A pack per repository and round would cost about 50,000 writes a day at 5 minutes, with 200 active repositories a round. Shared packs cost 2 per round, 576 a day,
and 256 for each 64 MiB of history. That is about 10 writes per GB of the customer's content. These figures are computed; a test counts the 2.

### The local packs

They first had all segments. That doubled the space of operations, and helped to fill a disk in a storm with 20 million operations. Only the first and the last of these options were built.

| Option | Space beside the log | Verdict |
|---|---|---|
| All segments | 95% | |
| None | 0 | A cold catch-up takes 1,950 reads again. |
| Packs replace the log | 0 | Recovery, repair, `Follower` and backups all read the log. |
| Sort old parts of the log in place | 0 | A backup of a running relay would be torn, and the only copy would be rewritten. |
| The log's last tenth | 96 MB beside 999 MB, and at most a fifth | Chosen at first, and [replaced by a share of the free space](relay-limits.md#old-segments). A catch-up inside it took 14 to 16 reads, and one of twice that depth 2,547. |

They started only with room for twice their size, and are deleted at 256 MiB above the reserve. On a disk of 900 MB they left within 3 s of its filling, and returned after it was freed.

## What `object_store` 0.14.3 and S3 do

| Finding | Consequence |
|---|---|
| Its default timeout of 30 s covers a whole request with its body. | It is off. Responses have a timeout per part, and puts one by length. |
| It retries a conditional put after a 500, so a put that succeeded can end as 412. | See above. |
| It reports `NoSuchBucket` as `NotFound`, and exposes the error code only in its message. | The code is parsed from there. |
| S3 shortens a range that ends after the object. | The returned range is compared. |
| It pages listings, deletes 1,000 keys a request, and retries 503 and 409 with backoff. | A test lists and deletes 1,100 keys. |
| It needs system certificates even for `http://`, and logs each retry. | Both are turned off. |
| S3 answers 403 for a missing key without the list permission. | The probe lists. |

moto 5.2.1 passed the same storage test, and a relay started against it over HTTPS. Garage 2.2.0 ignores `If-None-Match` in a put, so the probe refuses it, as does conda-forge's current build.
On MinIO of 2025-01-20, a relay sealed 155 MB, purged a file, copied its spool, was fenced by its replacement, and that served every file. Amazon S3 itself was not tested.

## Wrong guesses

- **That the history is all a rebuild needs to keep a purge in force.** A release without an approval takes effect after a grace period, which started again, and an outdated device uploaded the purged file. The releases that have taken effect are now in the bucket before anything is erased.
- **That `bucket.state` shows whether the indexes are complete.** With only `blocks.sqlite` deleted, no sealed content was served. A new block index, an empty log and `--repair` now start a rebuild, and so does a state file that is one generation behind.
- **That holding back a repository also holds back its acknowledgements.** A device checks those when it connects. After a lost bucket, its first sync ended with status 0 and sent nothing. A rebuild over an index with sealed packs now expires all acknowledgements.
  The cost is a `ShortOffer` of all roots by every device, also after a crash between a put of the head and the write of the state file.

## Faults

| Run | Result |
|---|---|
| `field-season.toml`, 24 daemons for 70 s, with 2,000 extra blocks of which half are released, and a fault in a tenth of the requests | No violation, 48 faults. Its timings were invalid under the machine's load. |
| A kill and torn power loss at each write to the bucket of a purge and a flush, with and without its effect | Nothing lost, nothing purged left (a process test) |
| The same workload with 29 daemons, with two kills of the relay | No violation. Each restart took 21 s, which the check of the bucket spent in a request that hung. A start now waits 5 s for a bucket that it does not need. |
| `gannet-check --bucket`: `transfers` with a spool age of 12 s; with `--power-loss`, twice; `disks`; `field` from a 0.4.0 relay | 307; 295 and 637; 537; 279 kills. One violation, on a device: [purge14-1](bugs/purge14-1.md). The last three ran after its fix. |
| Again at `9371b5ab`: `transfers --bucket` with and without `--power-loss`, and the 29 daemons with their faults, releases and two kills | 642 and 390 kills, 17 lost machines and 21 purges; 43 faulty requests. No violation. |
| Again at `a9bc2f69`: `transfers --bucket --power-loss`; `field --bucket --upgrade` from a 0.4.0 relay; the 29 daemons with their faults, releases and two kills | 726 and 410 kills, 8 lost machines and 6 purges; 28 faulty requests. No violation. |
| 100 kills, 85 of them during a `relay flush`, each followed by a start and a flush | 0.2 s at the median, and at most 1.2 s. So bucket13-3 did not return. Twice the start warned of a truncated spool file, which the killed process had just emptied. |
| An outage of 61 minutes: connections are refused, and from the 30th minute on every request hangs | All 444 files of 200 kB reached a second device, with 40 to 136 MB of RSS. The spool was uploaded 27 s after the end, and a relay that was rebuilt then served all files. It ran on the first version of the spool's copies. |
| An outage of 51 minutes in which every request hangs, with a file of 200 kB synced every 10 s | All 299 syncs succeeded, with 40 to 99 MB of RSS. The spool was uploaded 12 s after the end, and a relay that was rebuilt then served all files. It ran on the first version of the rebuild. |

## Remaining work

- A rebuild re-indexes the purged blocks of a pack that is not rewritten yet. It relies on applying the releases again before it serves.
- During a rebuild no content is sealed or copied, so the spool must hold what arrives meanwhile. At 800 TB that is the time to index all trailers.
- A relay that follows another compares with it only once its repositories are restored, and serves the uploaded state until then.
- A damaged chunk or trailer of history keeps its repositories, or for a recent pack's trailer all, at "catching up" until the operator deletes the object.
- The first upload of a long history holds the round's lock, and a purge waits for it.
- A rebuild cannot detect a bucket that was rolled back. Devices and mirrors refill it like a restored backup.
