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

## Measuring the link

Traces of the controller on an emulated link that carries 23.5 MB/s of streams, with a loaded machine. Each row includes those above it.

| Samples | What they read while the link overflows | `full-link`: pulls at p99, ms; content, MB/s |
|---|---|---|
| The contiguous acknowledged offset, and the bytes sent again | 6 to 40 MB/s, since the offset stalls at a loss and then jumps. The capacity came out as 15 to 29. | 366, 533; 19–20. Earlier up to 6,242. |
| The bytes in acknowledged packets, and the trial waits for the backlog | 22 to 24 MB/s | 100; 20, in one run |
| The bytes in lost packets | Retransmissions had shown 60% loss for seconds after the link was free | 390 to 726 in five runs; 19 |
| **A probe above the capacity cannot lower it** | Under the limit an overflow delivers only 19 to 21 MB/s. The second measurement therefore disagreed, a third overflow followed, and the limit ended at 75% of the link. | 112, 120; 21. On an idle machine 111 to 114. |

The wrong guess was that the backlog was the only cause.
**One case still misses:** with 500 downloads that start in the same instant, pulls take 95 ms at the median and 2.4 s at p99 on an idle machine, before the last row. On a loaded one the median was 1.7 s, and the trial failed.
The limit covers new bytes only, and the relay sent 43 MB/s for 17 of content there.

## Admission on the cores

At 1.5 times its capacity a relay took 16 s for a push, and three busy repositories delayed the syncs of others by 0.4 to 1.7 s. There were four causes.

| Cause | Change | Gain by itself, on one core of a loaded machine |
|---|---|---|
| Updates got one turn in eight, but only to start. Half of the relay's time followed in the transport's tasks, on 3,000 accounts that ranked with a new sync. | Background turns get an eighth of the charged time. An update is taken to cost what its account used since the previous one. | A sync beside busy repositories: 149 to 19 ms at the median, 2,190 to 119 at p99 |
| A push takes several round trips, in which the same connection's pull lowered its rank | While 64 accounts wait, a pull above 200 kB follows the push and then a background turn | At 96 reconnects a second, an office's push at p99: 1,804 to 272 ms. That pair also has the row above, and the first run had a false limit on its link. |
| A refusal right after the handshake delayed a push by up to 30 s | An overloaded thread takes the push, and refuses the pull | None at 130 a second, where few are refused. With the next row, at 190 a second, the median push of the last interval took 2.1 s, against 10.7 s at 165 a second. |
| Pushes ranked equally with the later stages of small syncs | Until the push is acknowledged, time counts a sixteenth | At 130 a second, the median push of the last interval: 1,884 to 716 ms, against 570 without load |

**The price is goodput in deep overload.** At 190 a second the last interval completed 16 syncs a second, against 43 at 165 a second with refusals after the handshake, because pushes and retries then take the whole core.
The slowest syncs ended no later: 43 against 51 s at p99. Unpushed work exists on one device only, so pushes go first.

Not built: refusing each long pull at once, which would starve catch-ups beside any 500 downloads; and deferring the small repositories of a long pull too, which might save a tenth.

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
