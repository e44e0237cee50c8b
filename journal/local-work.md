# A daemon's CPU time, and the time from a delta to the visible file

## Problem

At `f79097c` daemons needed 28% less CPU time to reach half of 0.2.0's, and on fast links the checkout decided the slow samples.
The machine has no hardware counters, so the profiles are `perf record -g` with frame pointers, of `cpu-clock` and of `context-switches`, under other load.

| Part of `field-day.toml` at scale 0.25 | CPU, % | Context switches at scale 0.1, % |
|---|---|---|
| Network tasks | 25 | 10 |
| Their two threads' sleeps | 9 | 25 |
| Checkouts, with the thread pool | 19 | 27, of which 16 are the pool's `sched_yield` |
| Session steps and block jobs | 10 | 15, with the blocking threads' sleeps |
| AWS-LC's jitter entropy, once per process | 4 | |
| Tree updates, over a third of it opening the index | 3.5 | |
| The file watcher | 2 | 9 |

An update must read, hash and write the file once, and needs three serial fsyncs before its rename: the files, their directory and the journal.
It also decrypted and decompressed every unchanged block, into two fresh buffers of 4 MiB, and each large file waited for its own fsync.
A changed page of a database copies rows from anywhere, so a few pages decompressed many blocks. Databases were a quarter of the documents and half of the decompression.

## Changes

They were timed only together. The second column is the share of the profile above that each aims at, so it bounds the gain.

| Change | CPU, % |
|---|---|
| Bytes that two versions share come from the old file, through a buffer of 256 KiB. The digest verifies the result, and the blocks are the fallback. Linux only: elsewhere a read would update the access time. | 3 |
| A database's changed pages take those bytes from the database | 3 |
| A batch of at most 32 files starts every writeback before its first fsync. Fewer than 8 files, and hashes below 4 MiB, do not wake the pool. | 1 |
| One network thread | 4 |
| Each connection's silence and stall checks share the transport's tick. With seven neighbours they were 22 wake-ups a second. | Not separable |
| Block jobs start after the engine's lock is released. The woken thread used to preempt its waker, and then wait for the lock. | 1 |
| `AWS_LC_SYS_NO_JITTER_ENTROPY`. Every daemon without a link probes HTTPS, and so paid for the seeding. | 4 |
| A tree index with at most 1,024 paths in memory stays open for 5 minutes. All were closed every 10 s. | 2.5 |
| `SQLITE_DBCONFIG_ENABLE_QPSG`. Cached statements with a bound range or limit were compiled at each use. | 1 |
| `.gannet` is not watched | 1 |

## Result

`f79097c` and these changes alternately, on an idle machine, in partitions of 8 cores that shared one disk. All timings are valid, and no run had a violation.
"Field day" has `scale=0.25`, `run_duration_s=110`, `arrival_s=[0,60]` and seeds 311 to 313. "Fast links" is its office, proxy and camp groups alone, with arrivals within 20 s,
windows of 3 to 5 s, gaps of 15 to 25 s and seeds 321 to 323. `daemon-storm.toml` has seeds 331 to 333.

| | Before | After |
|---|---|---|
| Field day, daemons' CPU s | 43.0, 44.0, 45.3 | 32.0, 32.0, 32.7 |
| Their peak RSS, MB | 71, 69, 74 | 50, 50, 48 |
| Fast links, daemons' CPU s | 31.8, 29.7, 30.5 | 22.5, 21.1, 22.6 |
| Storm, daemons' CPU s | 63.3, 61.9, 66.1 | 45.9, 48.6, 54.4 |
| Storm, relay's CPU s | 3.62, 3.36, 3.48 | 3.30, 3.23, 3.64 |

| Fast links, before and after | Samples | Median stages: stored to checked out, ms | Median work, ms | Within the goal | Worst floors |
|---|---|---|---|---|---|
| `office` | 140 | 67, 41, 90 to 35, 49, 46 | 152 to 117 | 74% to 85% | 17.2 to 15.3 |
| `campus_proxy` | 69 | 78, 43, 99 to 59, 39, 95 | 354 to 335 | 22% to 33% | 3.4 to **7.9** |
| `starlink_camp` | 128 | 119, 79, 51 to 32, 16, 39 | 249 to 215 | 66% to 89% | 9.6 to 3.4 |

The proxy's worst sample is worse with two of the three seeds, and the offices' worst stay near 1 s. Neither cause was found.

## Wrong guesses

- That the watcher's time was all from `.gannet`. Most of it remains: each page that SQLite writes to a working database is an event.
- An [earlier single run](relay-cpu.md#the-daemon) had rejected one network thread. The count of context switches showed the second one's cost.

## What remains

The relay has no dominant cost in the storm: 20% sends UDP packets, 11% is session steps, 9% block jobs, 7% sleeps and 6% handshakes. Halving it needs fewer messages.
On a device, reading a repository's state through SQLite is 3%. A cache that the log's length validates was not built, because a repair can change the index alone.
Running a device's session steps on the reactor was not built either: a slow disk would delay acknowledgements.
