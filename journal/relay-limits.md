# Ingest, rebuilds, uploaders and old segments

**Problem.** Three goals of [object storage](object-storage.md) were missed, and the [full-size run with faults](where-the-time-goes-with-faults.md) showed a slow flush, slow uploads and a long rebuild.

"Idle" is a virtual machine of 32 cores that ran nothing else, with a build without LTO. "Busy" is one with a load average of 20 to 70, where counts are exact and times are upper bounds. Each figure is one run unless it is a list or a range.

## Ingest: the lock of the block engine

**The wrong guess** was that the load generator was the limit. With four load processes the relay took 508 to 643 MB/s on the idle machine, 605 with volumes that take no time, and 534 on 16 cores instead of 8.
In a trace, 87% of its threads' context switches were waits for the one lock of the block engine, under which each block was also hashed.

| MB/s in `ingest.toml`, 8 volumes of 200 MB/s | Busy, at a load of 20 | Idle | CPU s per GB, idle |
|---|---|---|---|
| At first | 727 | 508, 598, 643 | 7.1, 4.2, 3.9 |
| `parking_lot`'s lock, which spins and yields before it sleeps | 836 | | |
| And hashing outside the lock | 943, 1,107 | 579, 662, 698 | 7.6, 5.1, 5.0 |
| That, with volumes that take no time | | 654 | 5.4 |
| That, with 32 connections of 32 files instead of 400 of one | | 748, 965, 844 | 5.6, 2.7, 2.9 |

The first run of each series also pays for the first touch of the machine's pages. On the idle machine the gain is within the range of the runs, and saturation costs a quarter more CPU time. The storm's CPU time per reconnect did not change.

**Missed: 1,200 MB/s. What stands in the way** is still that lock. On the busy machine, 96% of 70,000 context switches a second wait for it, and about 0.6 cores run in the function that takes it.
On the idle one, a quarter of the relay's time is the kernel's switching and waking. A new connection has no measured rate, so it is asked for pieces of 4 KiB, and each is a message that the engine handles: 270,000 a second at 1,100 MB/s.
What limits long connections was not traced.

| Not built | Why |
|---|---|
| Larger first pieces | A cut wastes up to a piece, and the relay does not know a new link's rate. |
| Joining pieces outside the lock | A link does not know where a request starts or ends, and the engine saves and meters partial blocks. |
| An engine per group of repositories | A connection has many repositories, and the budget and the writer are common. |

A day with 3 TB of new content averages 35 MB/s.

## A repository of 1 TB

Rows enter the index in key order, so almost each of a transaction's 4,096 belongs to another pack. Each pack cost four statements, of which three updated the same rows of usage. Those now run once per transaction.

| `scripts/measure-rebuild.sh`, three runs, in s | Before, busy | After |
|---|---|---|
| 1 TB in a bucket of 80 TB | 56 to 71 | 42 to 43, idle, on 8 cores that the bucket shares |
| 20 GB in 80 TB; in 800 TB | 4.9 to 6.0; 10 to 11 | 4.1 to 4.3; 9.3 to 10.1, busy |

The old code did not run on the idle machine, so a part of the gain may be the machine's. About 20 s are the trailers' requests, by computation, which do not overlap with indexing. A minute is then about 1.4 TB.

## A rebuild that a whole fleet waits for

Requests are restored in the order of their arrival, so when all repositories are asked for, the last waits for the whole history.

| Run | History | Until all are served | Rate |
|---|---|---|---|
| The full-size run, 5,000 daemons, 8 cores, with 6 GB of content besides | 18.7 GB | 266 s | 70 MB/s |
| `lost-machine.toml` with 400 repositories and no delay, 6 cores, busy | 1.6 GB | 9.3 s | 175 MB/s, and 230 at the peak |
| With 4,000 repositories at 100 ms, 6 cores, busy | 1.7 GB | 28 s; a sync takes 2.8 s at p50 and 4.6 s at p99 | Bound by 32 workers' requests |

**Missed: one minute for every repository in such a storm.** In the second run the log's one writer used 0.7 cores, and waited for an fsync per MiB, so 18.7 GB need over 60 s on it alone. Serving from the bucket's packs without admitting them was not built.

- **A deferred request was not woken** when its repository was restored, as long as a mirror was refilling: it waited under a padded prefix, which no mirror completes, until the timeout of 5 s.
  Before the fix, a run like the third had updates at 5.07 s at p50 and 5.13 s at p90, against 1.0 and 4.3 s after it, but with less history and fewer cores. Two direct comparisons, with 400 and with 3,000 repositories, showed no gain.
- **128 "protocol" errors** in the first minute of the full-size rebuild were not reproduced. They probably were the limit of 64 MiB on the input of connections without access, which a deferred connection still is. Such a device is told to retry.
  That limit now has its own label in the metrics, and the log has the text of other protocol errors.

## Fast uploaders beside slow ones

During that rebuild, offices' media took 10 floors. **The wrong guess** was the rebuild: one office fell to 200 kB/s 40 s earlier, when the mirror alone took all uploads.
The budget for requested bytes is a 32nd of the memory budget, there 1,000 blocks. A ship holds its permit for 4 s and an office for 0.1 s, and then both joined one queue.

| `slow-uploaders.toml`, floors at p50, busy | Offices | Ships |
|---|---|---|
| A budget of 16 GiB, which is never full | 1.1 | 1.1 |
| 1 GiB, one queue | 21.5 | 1.5 |
| 1 GiB, and links below 256 KiB/s get one permit in eight | 3.1, and 2.6 idle | 1.6 |

Charging a slow link more service in the one queue was rejected by computation: after its decay both classes are on one level, where seniority decides. The order is unchanged while the incoming link is the limit.
Slow links still need the memory, so the manual asks for 8 MiB of budget per concurrent uploader.

## Old segments

The local packs had the log's last tenth, since a whole copy once helped to fill a disk. They now have as much as an eighth of the free space holds, which replaces both the tenth and the rule for when to start.

| `cold-catch-up.toml`: disk reads for 1,890 segments from the whole log | The last tenth | By free space |
|---|---|---|
| The repositories' states are in memory | 1,908 | 7 |
| Right after a start, with an empty page cache | 1,952 | 47, 48 |
| There, an unchanged sync alone | 39 | 49, 58 |

**Missed: 20 reads right after a start,** for the states in SQLite, as before. The 7 are the best case, with one pack per shard. The copy doubles the space of operations where there is room, and took 4.8 CPU s for 0.7 GB.
Beside the first copy of 1.6 GB in the background, a push took 18 ms at p99 in two runs, against 14 and 17 with the tenth.

Sealing read the log through the segment cache, so a pass filled a quarter of the memory budget. With reads that bypass it, the peak RSS of flushing 1.6 GB fell from 2,488 to 298 MB.

## The first upload

Flushing 18.7 GB took 335 s with 0.6 cores busy. Shards were uploaded one after another, and packs of content four at a time, each with three dependent requests.

| `relay flush`, busy | Before | After |
|---|---|---|
| 1.6 GB of history in 400 repositories, no delay, with the local copy: eight shards at once | 56 MB/s in the full-size run | 8.2 s, or 200 MB/s |
| 4,000 repositories with one small file each, at 100 ms: up to 32 packs at once, in the memory of four full ones | Not done after 300 s, idle, with 5 GB of history | 110 to 120 s, with 1 to 1.7 GB |

What remains of the second row is probably the catalog, whose head and shards are written one after another. Of that run's 5,388 writes, 4,903 were this flush. The 485 afterwards carried 5.0 GB in 15 minutes.
That is about 100 writes per GB, and above the goal, which counts a month: see [the requests](spool-copies.md).

## Open

