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
| Pooled receive buffers, send buffers in pages, 16 KiB of initial read-ahead, no second queued frame, reused packet buffers | Together, 325 to 288 MB and no CPU change. [Each by itself](#the-five-buffer-changes-apart). | Yes |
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

## The fixed cost of an isolated sync

At `b2411c3` an unchanged sync took 1,170 µs and one with changes 2,990 µs, with 20 of the machine's 32 cores busy.

The roofline counts four X25519 agreements and one key generation, three signatures of one key in a batch, 90 hashes, 66 kB of AES-GCM and one fsync.
Its figures are estimates for warm caches, except the fsync, which a loop of `pwrite` and `fdatasync` measured. The shares are from
`perf record -e cpu-clock --call-graph dwarf`. "Before" mixes in the syncs of the benchmark's second device, which pushes 500 operations.
"After" has only the measured syncs, and lacks the deferred `BEGIN` below.

| Part of a sync with changes | Roofline, µs | Before, % | After, % | After, µs of 2,300 |
|---|---|---|---|---|
| Handshake | 150 | 7 | 10 | 220 |
| Signatures and hashes | 110 | 10 | 7 | 170 |
| Socket calls, with record encryption | 160 | 15 | 20 | 470 |
| Sleeps and wake-ups of the reactor and the writer | 0 | 13 | 13 | 290 |
| Log write and fsync | 220 | 14 | 10 | 230 |
| SQLite, admission and the log's lock | 20 | 19 | 13 | 290 |
| Reading and encoding 500 operations | 30 | 4 | 7 | 150 |
| Session, driver, block link and tasks, none above 3% | 60 | 18 | 20 | 480 |
| Total | 750 | | | |

An unchanged sync is about 27% handshake, 26% socket calls, 14% sleeps and 33% session, driver and tasks. Most of this code runs once per sync, and no
function outside X25519 and the scheduler takes more than about 2%. The probable cause of the distance to the roofline is cold caches; the machine has no hardware counters to confirm it.

Runs in turn differ by 10%, so the builds ran at the same time with their relays on the same two cores. Three copies of one build then differ by up to 3%.

| Change | Syncs per CPU-second with changes, without and with it | Unchanged | Kept |
|---|---|---|---|
| Index up to 64 segments at once (the backlog) | 394 to 425, 377 to 418 | | Yes |
| Preallocate 256 KiB of log. An append and fsync of 10 kB takes 217 instead of 324 µs, and 223 with 1 MiB. | 399 to 429, 416 to 442 | | Yes |
| One signature batch for all repositories of a step | 419 to 429, 421 to 442 | | Yes |
| A deferred, cached `BEGIN`, measured with the write of `history.length` | 445 to 452, 421 to 431 | | Yes |
| `TCP_DEFER_ACCEPT`, and no confirmation without early data: three wake-ups instead of five | 379 to 374, 356 to 372, 399 to 403 | 1,023 to 1,029, 962 to 1,062, 930 to 977 | Replaced by the next |
| `TCP_DEFER_ACCEPT`, and a delayed request and confirmation: two wake-ups | 399 to 397, 399 to 420 | 1,062 to 1,174, 930 to 1,112 | Yes |
| Compute the static X25519 public key once | Not paired | 2% of the profile | Yes |
| First writes of 64 KiB | 394 to 378, 426 to 385 | | No |
| Fat LTO with one codegen unit, which about doubles the build time | 399 to 414, 329 to 356, 349 to 363 | 930 to 993, 884 to 944, 968 to 1,046 | Yes |
| **All that were kept** | 354 to 452, 347 to 431 | 860 to 1,037, 950 to 1,114 | |
| The same, each relay on its own cores | 376 to 475, 392 to 481 | 1,001 to 1,219, 1,091 to 1,203 | |
| The same, in turn | 364 to 438, 385 to 423, 379 to 445 | 1,075 to 1,029, 1,235 to 1,120, 1,042 to 1,066 | |

The target of 500 is still missed on this busy machine. The costs:

- A sync on loopback takes 0 to 2 ms longer, since its handshake no longer overlaps the preparation of its first flight.
- The overload at scale 0.15, in four pairs in turn, gains nothing: 9.0, 10.0, 13.0, 12.6 against 9.8, 11.6, 13.3, 12.4 CPU s, at 125 to 136 MB. The writer is a tenth of that, and fell by 9%.
  The office's p99 was 186, 187, 199, 197 against 192, 195, 264, 208 ms; the cause was not found. The kernel counted 197 instead of 121 MB as written.
- The backlog broke the load generator, which checks acknowledgements in the running relay's index. `Follower` replays the unindexed commits in memory instead.

Not built:

- Keeping the log open instead of opening it for each lock saves 1.4%, but the relay would acknowledge writes to a deleted file.
- Committing on the reactor saves at most 7%, but a slow disk would stop all of that reactor's connections.
- Caches of decompressed keys or of the static X25519 secret save about 1% each, and only for a device that returns soon.
- curve25519-dalek's AVX-512 backend is selected when compiling. All of its scalar multiplication is 3%.

The wrong guess was that wake-ups dominate. Removing three of five gained 10 to 20% of an unchanged sync, and keeping the cores from halting gained nothing.

## The five buffer changes apart

The overload at scale 0.2 for 15 s, with one change undone at a time in the relay, two runs each. 18 runs of one build took 161 to 171 MB and 11.6 to 13.9 CPU s.

| Undone | Peak RSS, MB | CPU s |
|---|---|---|
| Nothing | 165, 167 | 14.8, 14.2 |
| Pooled receive buffers | 166, 162 | 14.4, 14.0 |
| Send buffers in pages | 195, 180 | 14.7, 13.7 |
| 16 KiB of initial read-ahead | 182, 179 | 14.3, 14.1 |
| No second queued frame | 165, 171 | 14.1, 13.2 |
| Reused packet buffers | 166, 172 | 14.9, 14.1 |

## What remains

- The normal rate: about 1,600 sleeps a second for 12 devices a second, with 22% in `epoll_wait` and 20% in `sendmsg`, half of which wakes the
  link emulator. Slow links are paced one packet at a time. Longer trains would cost queueing on shared links, and were not tried.
- The saturated heap, of 923 MB: repository states and their snapshots about 240, send buffers 122, session frames 81, TCP records 68,
  SQLite 36, and many items below 10 kB per connection. Only `--max-connections` bounds those.

## On an idle machine

`b2411c3` and `b6610d9` alternately, with every change above: 523, 556 and 490 syncs with changes per CPU-second became 668, 669 and 556. Unchanged syncs did not move
beyond the noise: 1,349, 1,665 and 1,196 against 1,634, 1,554 and 1,177. The storm's relay CPU fell from 305 to 263 s, and its bytes written rose from 3.3 to 4.0 GB.

## The daemon

`field-day.toml` at scale 0.25 for 120 s, seed 93, one run each. No function takes 4% of a daemon's time. Network tasks and sleeps take 36%, checkouts about 18%,
session steps 6% and block jobs 6%. Each connection had four periodic checks with their own timers.

| Build | CPU s of all devices |
|---|---|
| 0.2.0 | 70.1 |
| With updates, under `perf` | 77.6 |
| **The checks share one 500 ms tick, and a step without work changes no thread** (not measured apart) | 58.5 |
| The same with one network thread instead of two | 64.2 |

## Segments in memory

Each receiver read and decoded every segment again, with one system call per segment. Decoded segments are now cached (`quick_cache`, whose policy survives a scan), and the encoder's dictionary uses `foldhash`.
The wire encoding stays per receiver, since its dictionary refers to what that receiver was sent. The figures are by the method of [the overload figures](relay-overload.md#result), so the later ones include time accounting and turns.

| | Before | After | Goal |
|---|---|---|---|
| `catch-ups`, CPU s per GB | 18.1 (16.1–19.1) | 15.3 (15.1–15.4) | |
| The same before time accounting, one pair on a loaded machine | 20.7 | 14.0 | |
| An unchanged sync, µs | 417 (357–442) | 455 (415–518) | |
| A commit, µs per subscriber | 74 (65–80) | 89 (74–101) | 14 |
| 64 uploads, CPU s per GB | 5.9 (4.8–7.3) | 6.7 (5.7–7.3) | 1.5 |
| 64 downloads | 4.6 (4.4–5.1) | 4.6 (4.5–4.6) | 1.5 |
| A reconnect in `daemon-storm.toml` with `arrival_s=[0,30]`, ms | 33.6 (32.9–33.6) | 32.0 (30.3–32.7) | 10 |
| Its peak memory, MB | 89 | 49 | |

All three goals are missed, and the wrong guess was that reading and encoding dominate. The profiles are flat:

| Work | Where its time goes |
|---|---|
| A reconnect at the storm's rate | The kernel takes 42 to 51%. Sleeps and wake-ups alone are 29%, since a slow link is paced and acknowledged a packet at a time. In a later call graph, handshakes were 10%, steps 10% and block jobs 11%. |
| A delivery to a subscriber | No function outside the kernel has 2%. Each wake-up polls every branch of the wire, the session and the closer, across 40 kB of state that no processor cache holds. Encoding the update does not show. |
| Content | Copies 7 to 12%, cryptography 9 to 11%, `malloc` 7 to 9%, and the flow's per-packet estimates of rates and timeouts 4 to 11%. At 1,232 bytes a packet, 1.5 s per GB leaves 1.8 µs for each. |
| A catch-up | Two cache lookups per segment 10%, copies 7%, `malloc` 9% |

Leads, none tried: handle a coalesced message of up to 48 datagrams as one unit from the socket to the flow; compute the flow's estimates once per transmission; cache runs of segments instead of single ones;
send an update from the notice without a session step; skip the job that lists wants when a relay grants a repository that has none; and use fewer network threads at low load, so that their timers coincide.

## Wake-ups and system calls

The storm of `tenfold-storm.toml` with 900 daemons in 30 s, 600 repositories, smaller photographs and 2 relay cores. The builds of a row ran at the same time.
A reconnect moves 0.6 MB and gets 37 updates. It takes 154 `sendmsg`, 81 `recvmmsg`, 171 `epoll_wait`, 127 `pwrite`, 107 `pread` and 142 context switches.

| Change | CPU ms per reconnect | Kept |
|---|---|---|
| A wake-up polls only the branch of the connection that it concerns | 18.3 to 17.8, on shared cores | Yes |
| A thread that slept for under 0.3 or 0.9 ms then wakes at most once a millisecond | 18.2 to 17.7 and 17.8 on shared cores; 24.1 to 22.2 and 22.3 on idle ones | No |
| glibc with huge pages and 64 MiB of padding | 17.8 to 16.4; 24.1 to 22.9 on idle cores; 12% more memory | No. It needs `GLIBC_TUNABLES`. |
| The same for content, in s per GB | Uploads 4.2, 4.4 to 3.8, 4.3; downloads 3.9, 3.5 to 3.5, 3.5 | No |

Fewer wake-ups cost each request up to 1 ms, and save time only while there is plenty: **a saturated core takes 10 to 11 ms per reconnect** without photographs, since it hardly sleeps and its caches stay warm.

The wrong guess for content was system calls. With 64 flows, a GB of downloads takes 48,000 `sendmsg` of 17 packets each, and a GB of uploads 15,000 `sendmsg` and 4,800 `recvmmsg`.

| Part, % | 64 downloads at 3.6 s per GB | 64 uploads at 4.7 s per GB |
|---|---|---|
| AES-GCM and BLAKE3 | 13 | 16 |
| Socket calls | 14 | 8 |
| Reading or writing the blocks, without hashing | 7 | 9 |
| Copies in user space: four of each byte down, five up | 19 | 13 |
| `malloc` and `free` | 5 | 13 |
| Per-packet state, the block engine, tasks and handshakes | 42 | 41 |

The first three rows alone are 1.2 and 1.5 s per GB, which is the goal. Without any copy or allocation it would be 2.7 and 3.5, so that redesign was not built. Only larger datagrams would divide the last row.
