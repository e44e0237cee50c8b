# A relay in overload

## Problem

At ten times the storm's rate, pushes took 66 to 88 s at p99 while the relay had idle cores. `gannet-relay-load` ([method](../docs/relay-load.md)) separates four causes.

| Cause | Evidence |
|---|---|
| A network thread ran its tasks in arrival order | Beside 500 uploads, a small sync waited behind all of them at each of its hops: 3.1 s at the median |
| One cache miss sent every connection's steps to the pool | Syncs that needed no disk took 1 s at p99 beside 200 cold ones |
| Congestion control shares the relay's link equally | Beside 616 downloads the relay sent 41 MB/s into a link of 25, and a pull of 150 kB took 0.9 s |
| Each uploader was asked for 2 MiB, whatever the disk took | 4.2 GB with 1,000 uploaders |

## Result

`b8c7a0f4` against the commit "Grant a summary's repositories in batches", three runs each in turn on an idle machine of 32 cores, five scenarios at a time on separate cores, without LTO.
The later build also has time accounting. Medians, with the range of p99.

| Scenario | Before: p50; p99, ms | After | Goal at p99 |
|---|---|---|---|
| `uploads`, 2 cores: a small sync beside 500 | 3,071; 4,316 (3,442–6,010) | 7.2; 16 (15–20) | 50 |
| `downloads`, 2 cores: the same | 194; 395 (273–448) | 6.5; **53** (22–55) | 50 |
| `cold-disk`: a warm sync beside 200 cold ones | 75; 982 (970–1,095) | 7.5; **33** (32–62) | 20 |
| `full-link` at 1.8 times the link: a push | 92; 126 (123–128) | 40; 77 (43–91) | 220 |
| The same: a pull of 150 kB | 913; 3,222 (2,708–3,445) | 87; 98 (93–**863**) | 245 |

Bulk lost nothing in these, unlike [on a slow disk](#memory). The downloads on the full link took 14.9 s at the median in both, and 23.0 against 18.1 s at p99. 500 uploads moved 138 against 212 MB/s, and 500 downloads 277 against 374.
The cold syncs were unchanged, at about 1,200 in the phase.

The figures below are single runs on a machine with a load average of 60 to 110, with the relay on one reserved core.

## The cores

| Option | Small sync beside 500 downloads: p50, p99 ms | Beside 500 uploads |
|---|---|---|
| Arrival order | 622, 1,281 | 7,349, 8,278 |
| Start-time fair queueing, with 8 ms of credit for a new key | 258, 534 | 591, 2,151 |
| **Turns of 0.5 ms, least attained service first** | 8, 22 | 10, 659 |
| The same, with the request budget, a socket reader that yields, and the small syncs 2 s after the uploads instead of 0.5 s | | 11, 33 |

The wrong guess was that credit is enough. 500 new transfers have 4 s of it, which they spend in arrival order. For the same reason the first 0.5 ms and the
handshake of a herd still delay a small sync that arrives with it: nothing tells them apart yet. With the 0.5 s delay, the last row gave 11 and 959 ms.

Not built:

- An executor of its own. One `block_in_place` would stop all its connections.
- Threads of low priority for bulk connections. One connection carries both kinds of work, and they would hold the block engine's lock.
- Coroutines that suspend a step at a cache miss. They need `unsafe` and must not change threads. Predicting the reads of `Open`, and repeating a frame that missed, needed neither.

Block jobs and the history writer are not charged to an account. They compete through the kernel, which is the probable rest of the p99 beside downloads; that was not measured.

## The link

A relay is not told its link's rate, and its flows cannot find it one by one.

| Option | Verdict |
|---|---|
| An option for the rate | Exact, but wrong by default |
| The queueing delay that sites have in common | A flow that starts in overload never sees the empty queue, and slow sites have standing queues of their own. Not built. |
| A limit on the number of bulk senders | Sites differ 100-fold in rate. Not built. |
| **The mean loss of the sites, confirmed by a trial at half the rate** | Built |

Two failures shaped it:

- With pure least attained service, 800 downloads of about 1 MB advanced together, and 713 timed out. Owners beyond 256 KiB are now in levels, and finish in order of arrival.
- In that run the relay sent only 11 MB/s, and pulls took 6 s. The emulator shared overloaded cores, so the first measurement of the capacity was probably a stall; the limit was not recorded. It then took a minute to double.
  It now doubles in 4 s until two measurements agree. That costs a second episode of loss about 3 s into an overload, which probably is the 863 ms above.

The link carries 90 to 92% of its capacity under the limit. Untested: sites with the field profiles' bursty losses in a whole storm, for which only a unit test shows that a false trigger costs one trial of 3 s.

## Memory

Requests are scaled so that their sum fits 1/32 of the budget, and each uploader still gets one block. A strict budget was rejected on paper: a few thousand slow
uploaders would hold all of it with bytes that are not in memory yet. With 500 uploads that the cores, and not the disk, held back, the peak did not fall: 696 against 661 MB.

In `slow-disk`, 1,000 uploaders of one file of about 1.1 MB each, with a budget of 8 GiB, the peak was 1,749 MB (1,339–1,888) before and 1,378 (1,320–1,390) after. **That misses the 1 GiB for transfers.**
With a budget of 2 GiB it was 1,058 MB in one run. An uploader takes about 1 MB however little is requested: probably its partial block, its lane, and a receive buffer that keeps its largest capacity. Only fewer uploaders at a time would bound that.

Turns made that scenario slower, 19.5 s against 12.9. All uploaders advanced together, so each had a partial block to store every 2 s, and the relay wrote 2.11 GB for 1.12 GB of blocks.
Time in which the writer is congested no longer counts towards those 2 s. In one pair on a loaded machine, it then wrote 1.37 GB, and took 16.3 s instead of 24.9.

**A loss remains.** In three pairs on the idle machine, that disk of 100 MB/s took 70 MB/s of content instead of 91, the median upload took 14.0 s instead of 6.7, and the peak was 1,276 MB instead of 1,736.
The probable cause is that the disk is shared equally: every congested link is woken after each job, and service decays while a link waits for the disk, so all stay in the first level.
Waking the congested links one at a time, in the order of a `ServiceQueue`, should restore the order of arrival and leave few partial blocks. It was not tried.

## Why one relay suffices

| At ten times the fleet | Measured | Needs |
|---|---|---|
| 40,000 repositories | An unchanged sync takes 520 µs (505–550) against 558 (503–603) with 4,000. With the fixed cache it was 1,225 against 565. | 1.4 GB |
| 140,000 idle connections | 24,000 take 1,081 MB and 0.2 cores, under a limit of 20,000 descriptors. More were not run: one address has 28,000 client ports. | 6.3 GB and 1.2 cores, extrapolated |
| 100 reconnects a second | 32 ms each in a small storm, 61 in the full one before these changes | 3 to 6 cores, extrapolated |
| 3 TB a day, each byte fetched ten times | 6.7 and 4.6 s per GB | 2 cores on average, extrapolated |

By these unit costs 16 cores suffice, and would be full at about twice that fleet. A full link of 10 Gbit/s would need 6 to 8 of them. The tenfold storm itself was not run again, and no store held more than 320,000 segments.

## What remains

[The tenfold storm](tenfold-storm.md) has the later work: the incoming link, a strict budget for requests, refusals, and measurements in place of the extrapolations above.

- TCP senders take turns, but their losses do not count, so a fleet on TCP alone never triggers the limit.
- A push behind a long pull on the same connection has its acknowledgement wait for that pull's turn.
- The link's turns are per connection, so one key can have up to 64.
