# The relay's CPU time and memory

## Problem

`gannet-bench shapes --only capacity` gave 303 to 400 syncs with changes per relay CPU-second, against a target of 500. The storm cost 37 to
47 ms of CPU per device, and the storm in 10 s took 1.24 GB against a limit of 1 GiB. The benchmark counted 10 ms ticks; it now reads the CPU clock.

All figures are from a virtual machine that ran other work, where one build varied from 883 to 1,535 unchanged syncs a second within an hour.
Compare only the figures of one pair. The workloads are `storm.toml` with simulated devices, 2 million operations and 60 photos at scale 1:

| Name | Overrides |
|---|---|
| Overload | `scale=0.25`, `arrival_s=[0,10]`, 2 relay cores, 20 s, 10 Gbit/s |
| Saturated | The same at `scale=1` with 3 million operations, 3 relay cores, 45 s. The generator's 5 cores saturate, so connections accumulate and timings are invalid. |
| Normal rate | `scale=0.05`, `arrival_s=[0,25]`, 5 relay cores, 30 s |

## Roofline

With warm caches, a sync with changes needs about 0.15 ms for the handshake, 0.19 for three signatures, 0.05 for 90 hashes, 0.15 for
TCP and 0.25 for one append and fsync (the last two estimated from profiles): 0.8 ms, or 1,250 a second. An unchanged sync needs 0.3 ms.
Isolated syncs start with cold processor caches, and each of about six sleeps costs some 50 µs here.

The first profile had 23 to 27% in `finish_task_switch` and wake-ups. `strace` showed why: each 16 KiB step went to a blocking thread and
back, and Tokio woke the second worker whenever a connection's task woke itself. Each step also opened several SQLite read transactions.

## Options tried

| Change | Gain by itself | Kept |
|---|---|---|
| Short steps on the reactor, with a cache of index rows and `RWF_NOWAIT` reads | Not paired. With the next row, 250 to 332 with changes and 768 to 933 unchanged. | Yes |
| One single-worker runtime per core, with `SO_REUSEPORT` | 369 to 435 with changes, 894 to 1,038 unchanged. Both rows: overload 21.7 to 16.8 CPU s, but 272 to **325 MB**. | Yes |
| Pooled receive buffers, send buffers in pages, 16 KiB of initial read-ahead, no second queued frame, reused packet buffers | Together, 325 to 288 MB and no CPU change. Not measured apart. | Yes |
| `block_in_place` for every cache miss | The least CPU time (6.4 against 6.7 s side by side), but 304 against 212 MB | Only as a fallback |
| Cold steps on the pool, and downloads on the reactor until a miss (`poll_cached_frame`) | The other side of the previous row | Yes |
| One glibc arena per core (commit ffac2ac) | 288 to 200 MB, but 7% of the time in arena locks, and an office p99 of 0.3 to 3.4 s | No |
| `malloc_trim` each second | 288 to 259 MB, with calls of up to 107 ms | No |
| mimalloc 2 | 1 to 6% more syncs, 3% less overload CPU, 288 to 348 MB | No |
| jemalloc with two arenas | 201 MB, no CPU gain | No |
| A batch's excess in the same write (removed in b245153) | 395 and 429 without, 421 and 429 with | No |
| The whole relay on one core, to test cache locality | 1,169 to 1,143 unchanged, 266 to 299 with changes | No |
| 128 MiB of UDP send buffers in total, with 24 KiB guaranteed to each connection | Saturated: 1,304 to 1,178 MB, one run each | Yes |

Wrong guesses:

- That `block_in_place` costs only a wake-up. It moves the reactor to another thread. 32 threads then held a 2 MiB thread-local receive
  buffer each, and every glibc arena kept its own peak: 150 MB in use took 288 MB of RSS.
- That `try_io` takes combined interests. It then never runs its closure, so the relay spun and every device fell back to TCP.
- That the first overload pair (21.7 to 16.8 s) showed the gain. Wake-ups cost most on a busy host, and quiet pairs differ by 0 to 8%.

## Result

Release builds of `a2e735b` and `8dc8787`, which lacks the last row above and has other changes of the same day. Capacity and catch-up pairs ran side by side, the others in turn.

| | Before | After |
|---|---|---|
| Syncs with changes per CPU-second | 302, 313, 415, 344 | 392, 407, 572, 459 |
| Unchanged | 1,126, 883, 1,535, 1,134 | 1,222, 1,132, 1,767, 1,614 |
| Catch-up, median of 3, s | 1.08, 1.01 | 0.95, 0.97 |
| Its relay CPU s | 0.149, 0.139 | 0.115, 0.120 |
| Overload, CPU s | 19.5, 15.9, 16.0 | 18.0, 14.9, 16.0 |
| Overload, RSS MB | 259, 262, 246 | 208, 202, 203 |
| Overload, office p99 ms | 227, 199, 202 | 411, 197, 203 |
| Overload, generator utilization | 71%, 57%, 59% | 67%, 55%, 59% |
| Overload for 100 s with 6 million operations, all photos and 3 full devices per group: CPU s and RSS MB, one run | 36.3 and 315 | 36.7 and 258 |
| Normal rate, CPU s, one run | 5.4 | 4.9 |
| Saturated, CPU s and RSS MB, one run | 74 and 1,566 | 67 and 1,304 |

Three later pairs of `a2e735b` and `281f7cb`, on an idle machine in a slow hour of its host, gave 238, 233, 227 against 300, 343, 300 with changes, and
676, 658, 625 against 747, 764, 741 unchanged. The client's wall time for a sync with changes rose from 49–56 to 56–62 ms; the cause was not found.
The overload at scale 1, with valid timings, took 998 MB.

In the table, the target of 500 was met in one run of four. CPU time per served byte has hardly changed. The saturated run still exceeds 1 GiB.

## What remains

- A sync with changes: the store's writer is a third (fsync 12%, writes 6%, SQLite about 8%), cryptography 15%, and nothing else above 7%.
- The normal rate: about 1,600 sleeps a second for 12 devices a second, with 22% in `epoll_wait` and 20% in `sendmsg`, half of which wakes the
  link emulator. Slow links are paced one packet at a time. Longer trains would cost queueing on shared links, and were not tried.
- The saturated heap, of 923 MB: repository states and their snapshots about 240, send buffers 122, session frames 81, TCP records 68,
  SQLite 36, and many items below 10 kB per connection. Only `--max-connections` bounds those.
