# Sealed content

**Problem.** A relay kept all blocks in open packs of 1 GiB that repositories share. Erasing one file scanned the whole index, a lost index was rebuilt by hashing every byte,
eight disks took no more than one, and nothing could move to a bucket.

**Decision.** The open packs are a spool. `gannet-sealer` moves blocks into packs of one repository, on the volumes or in a bucket (`docs/specification/sealed-packs.md`).

All times are single runs on a virtual machine of 32 cores at a load average of 70 to 190, on four reserved cores unless stated. Its first touch of a page varies tenfold in cost, so counts are reliable and times are not.

## Results

| Case | Before | After | Limit |
|---|---|---|---|
| Push of 260 MB; of 60 photographs; of 1,500 files of 20 kB. The bucket takes 100 ms. | 0.46; 0.33; 0.21 s without a bucket | 0.41; 0.37; 0.18 s | The same |
| A cold photograph | | 1 request, 0.18 s against 0.05 s from the cache | 1 request |
| Cold 260 MB; 60 photographs | | 57; 29 requests, no byte too many; 1.8; 1.6 s against 0.7; 0.5 s | See below |
| Cold 1,500 small files | | 13 requests, 1.4 s against 0.8 s (a debug build) | |
| Writes per GB of content, repositories equally active; by Zipf's law | | 29; 39 | 16 with full packs |
| Ingest on 8 volumes of 200 MB/s, in the store | 141 MB/s (whole relay) | 821 to 1,212 in six runs, median 1,120 | 1,460 for its batches; 1,600 |
| Erasing one file beside 100 million entries | A scan of the index: 2 minutes, scaled from 3 million | 0.2 s, 3 reads and 4 writes | 1 read and 3 writes |
| Index at 100 million entries | | 59 bytes each, opened in 24 ms, at most 159 MB of memory | 44 bytes of fields |

## Where the spool is

| Option | Verdict |
|---|---|
| In the data directory, with the volumes only for sealed packs | Not built. Each byte would reach a volume once, but ingest would need an SSD of 1,200 MB/s, and a volume that outlasts the data directory would lack the last two days. About 20 regression scripts state promises of that kind. |
| On the volumes | Chosen. A volume writes each byte twice and reads it once, so sealing sleeps three quarters of the time. It sealed 300 to 390 MB/s on the 8 volumes while it ran, so about 85 MB/s on average, against 35 MB/s at 3 TB a day. A move of 80 TB takes 11 days at that rate. |

A volume has no catalog. The catalog refuses a store that is older than the relay's record of it, which is right for a bucket, and wrong for a volume that was restored from a backup.
The relay's lock already excludes a second writer, so a rename lists a pack. Everything above `PackLocation` is shared.

## The index

- **Sealed blocks have their own table.** All code for open packs, which devices share, scans only the spool and needed no change. An old relay's index is simply a large spool, so the upgrade moves no row.
- **Every stored copy has a row,** and a pack with fewer rows than entries is due for a rewrite. That one rule covers purges, merges, duplicates after a refill, and crashes.
- **A round adds, commits the index, and then drops.** An atomic swap in the catalog would save one write, and would need a recovery that completes it. Here recovery is the ordinary deletion of an empty pack.
- **Manifests stay in the index.** The check of a finished root runs in the relay's only write job, and an erasure walks every root of its repository. At 100 ms a read, either would stop the relay. They cost twice the block rows.

| At 800 TB | Measured | Scaled |
|---|---|---|
| Block rows | 59 bytes each (100 million, in 40,000 repositories, inserted in 6 passes) | 180 GB |
| Manifests and roots | 1,380 bytes per file of 2.7 MB | 410 GB |
| Previews | Estimated as one small edit each | 200 GB |
| 390 million small edits | 750 bytes per append of 300 bytes. Deltas of 4 KiB throughout would take 2 TB. | 290 GB |
| Spool | 69 GB at the customer's load and two days; 120 GB at four | 690 GB; 1.2 TB |
| Cache; history and its packs | | 275; 430 GB |
| Total, of an SSD of 4 TB | | 2.5; 3.0 TB |

The 100 million entries were in memory, so a lookup (27 µs) needed no disk. The memory figure is an upper bound: it is what filling the index had left allocated.
Loading takes 142,000 entries a second (196,000 per CPU second), and 64 threads read 82,000 a second at 100 ms a request. The two alternate, so **a minute restores a repository of about 0.8 TB**, by computation. A larger one misses the goal.

## Requests

The customer's 4,000 repositories get 85 GB a day, so 50 writes per GB are one write per repository and day. `measure_sealer requests` runs the real sealer for 26 days with all lengths divided by 4,096.

| `--spool-age` | Equal activity: writes, reads per GB; spool | Zipf |
|---|---|---|
| 1 day | 56.5, 46; 33 GB | 55.9, 75; 17 GB |
| 2 days | 29.2, 2; 69 GB | 38.5, 34; 28 GB |

History adds about 9 writes per GB. Two days met the goal, and doubled what a lost machine took with it.
The counted 16 days include few merges at two days, so its reads are below the steady state. [Copies of the spool](spool-copies.md) have since removed that trade-off.

## Reads

Requests drive the fetching: the device's window says what it needs next, so little is fetched in vain, and a file that spans packs needs no special case.
A cold transfer starts with a window of 2 MiB that doubles per request, which costs about 0.5 s. It then ran at about 200 MB/s, with the S3 server and the proxy on the same four cores.

**The wrong guess** was that only block requests read blocks. A stream reads the small versions that follow operations, one by one: 1,500 files of 20 kB took 22 s and 220 requests, also the second time.
A stream now skips what is not local.

## Ingest

One write job took 16 MiB to one volume. It now takes 32 MiB per volume, on a thread each, and one transaction indexes them all. `slow_volumes.c` models the disks, with 8 ms per fsync.

| | MB/s |
|---|---|
| Whole relay on 2 cores, before; after, with 16 MiB per volume | 129; 512. Later, with 32 MiB, 304. Both were bound by the cores, at 3 to 4.5 CPU s per GB. |
| The same with disks and fsyncs four times slower (limit 400), 16; 32 MiB per volume | 267; 286, or 1,070; 1,140 scaled back. The model then started a disk only at the fsync. |
| `measure_sealer ingest`, 1 volume; 8 volumes | 176; 821, 934, 1,103, 1,134, 1,136 and 1,212 |
| The same without the model | 1,750 |

The rate through the network is in [the table of goals](object-storage.md#the-goals). In the store, the slow runs spend their time in the kernel's allocation of fresh pages. The serial part is 25 ms per batch of 268 MB.

## Why the relay wrote 18 times its new data

`/proc/PID/io` was compared with the sectors of a loop device, and with the bytes of each `pwrite`, at 150 syncs a second for 7 s.

| MB | Counted, before | After | Device, before | After |
|---|---|---|---|---|
| One operation per sync | 111 | 20 | 19 | 18 |
| One operation and one small file | 173 | 96 | 138 | 117 |

- **Up to 85% was never written.** The log's 256 KiB of zeros were cached as large folios, and each commit counted a whole folio, 90 kB on average, while the disk took 4 kB. The zeros are now written page by page.
- **The rest is real, and not fixed.** A small edit costs about 120 kB: 40 in the block index's log (10 pages), 14 in its checkpoint, 40 in the history index, and the file system's journal. Each is a page of a B-tree.
  The lower device figure afterwards is only larger groups on a busier machine. Pages of 1 KiB gave 104 MB for edits and 24 for operations, so they were not adopted. Fewer pages need an index that is written behind the log.

## What the fault tests found

- **A failed commit can still happen.** The index's fsync failed, so the new pack looked empty and was deleted. The next process recovered that commit, and deleted the old copies. It needs one particular call to fail along with all later ones, so that case tests every call. A successful commit now precedes each deletion.
- After a crash between an erasure and the truncation of SQLite's log, the log kept purged manifests. Deleting a pack now truncates it.
- A pack that a lost relay had dropped and not deleted stayed until the daily audit.
- A truncated pack has no whole last chunk, so its intact blocks were fetched for ever, without delay. The independent tester found that.

The fixtures of releases 0.1.0 to 0.4.0 were each sealed once with `relay flush`, and had the same bytes after their index was deleted. No test repeats that.

## Open

- A relay without a bucket logs "cannot seal" and retries while its volumes are too full for a pack. That state was not run under load.
- Retention rewrites a pack of 64 MiB for one released version. Waiting for more garbage would be cheaper, but released bytes would stay.
- An erasure still walks all roots of its repository, in the index, and a round lists all its packs.
- A failed upload wastes its pack, and a stop waits for running uploads.
- If a volume's pack has lost its trailer and the index is lost too, nothing can read or erase it. The relay logs that.
- Requests are answered in order, so during an outage a device that waits for one cold block gets no later one on that connection.
