# The catalog, sealed history and the rebuild

**Problem.** A relay needed local disks for all content, served nothing for 10 hours after a restore of 80 TB, and read
its log once per segment in a cold catch-up. `docs/object-storage.md` describes what was built. Content is in `sealed-content.md`.

**Decision.** One head object with 256 shards is the catalog. History is sealed into packs that repositories share, twice: into the bucket,
and into a local directory for reads. A rebuild restores repositories on demand, and holds a device's request back meanwhile.

## Results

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
- The time to serve a repository grows with that repository, not with the total: about 3.5 million segments fit in a minute. No rebuild was run with more than 1 GB, or with many content packs in one repository.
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

The local packs are a second copy rather than a replacement of the log, because recovery, repair and `Follower` all read the log. Trimming it would halve the space.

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

moto 5.2.1 passed the same storage test, and a relay started against it over HTTPS. Garage 2.2.0 ignores `If-None-Match` in a put, so the probe refuses it. Amazon S3 itself was not tested.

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
| An outage of 51 minutes in which every request hangs, with a file of 200 kB synced every 10 s | All 299 syncs succeeded, with 40 to 99 MB of RSS. The spool was uploaded 12 s after the end, and a relay that was rebuilt then served all files. It ran on the first version of the rebuild. |

## Remaining work

- **Unexplained.** In a storm with 20 million operations the local packs helped to fill a disk with 24 GB free, and at about that time the relay's throughput collapsed while its cores idled.
  The local round stops only at 256 MiB above the reserve, and never gives its space back. It should start only with room for the whole copy, and delete the copy when space runs out. The collapse has no known cause.
- A rebuild re-indexes the purged blocks of a pack that is not rewritten yet. It relies on applying the releases again before it serves.
- During a rebuild no content is sealed, so the spool must hold what arrives meanwhile. At 800 TB that is the time to index all trailers.
- A relay that follows another compares with it only once its repositories are restored, and serves the uploaded state until then.
- A damaged chunk or trailer of history keeps its repositories, or for a recent pack's trailer all, at "catching up" until the operator deletes the object.
- The first upload of a long history holds the round's lock, and a purge waits for it. Shards are uploaded one after another.
- A restart during an outage in which requests hang listens only after one `AWS_TIMEOUT`.
- A rebuild cannot detect a bucket that was rolled back. Devices and mirrors refill it like a restored backup.
- The load generator for one relay has no option for a bucket. The figures above used a wrapper around `gannet` that starts one in its namespace, and `--hook` for `relay flush`.
