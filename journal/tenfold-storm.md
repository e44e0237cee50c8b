# The tenfold storm on one relay

## Question

Does one relay serve 60,000 reconnects in ten minutes, at what load does it give way, and why? The development machine was too busy for valid timings, so this ran on three other virtual machines of 32 cores, one at a time, for 39 core-hours.
Their steal time ranged from 0 to 44%. Builds had no LTO.

`gannet-bench` could not drive this rate, and 60,000 real daemons need about 2,000 cores. So `gannet-relay-load` got [groups of in-memory daemons](../docs/relay-load.md#storms) with the production driver and transport.
They have no site protocol and no remembered link, so each downloads for itself, starts slowly, and writes to no disk. A sync counts as finished even if the relay refused its files; the generator now checks that.

## Result

`tenfold-storm.toml`: 8 cores, a cold page cache, 160,000 members, 40,000 repositories and 8 million operations, which is what 24 GB of disk hold beside 13 GB of uploads. That is 1.3% of the tenfold history.
All ten minutes had valid timings, with 0.5 to 3.9% steal. All 60,000 synced, none was refused, and all 287,617 acknowledged pushes survived a SIGKILL.
**One device lacked an update for over 30 s,** among 2.8 million deliveries. Its cause was not found.

| Group | Sync, s: p50, p90, p99 | Over the floor, which is the limit: p50, p99 | Sending, receiving, round trips, % | Waiting for the relay at p99, ms |
|---|---|---|---|---|
| `office` | 0.15, 0.21, 0.36 | 1.7, 2.6 | 19, 21, 55 | 45 |
| `airport_wifi` | 0.96, 2.1, 4.9 | 1.2, 1.5 | 25, 44, 23 | 36 |
| `starlink_camp` | 0.24, 0.31, 0.50 | 1.6, 2.8 | 17, 18, 61 | 41 |
| `vsat_ship` | 3.2, 6.0, 13 | 1.3, 1.7 | 15, 41, 38 | 43 |
| `iridium_hut` | 5.2, 15, 39 | 1.1, 1.7 | 12, 62, 21 | 308 |
| `photo_upload` | 58, 77, 90 | 1.1, 1.1 | 98, 0, 1 | 1,319 |

The slowest had more bytes. The relay's share at p99 grew from 5 ms with 6,000 connections to 43–65 ms with 28,000. In the last minute it was 1.2 s, probably because all remaining devices leave at once at its end.

The relay took 2.4 cores at first and 4.8 at the peak, 8.9 GB, and 42 ms per reconnect, which includes 0.9 MB of traffic and 47 updates. The profile is flat:
the transport's task 28% (`sendmsg` alone 12%), session steps 15%, block jobs 9%, the block engine's updates 7%, reading the socket 6%, sleeps 6%. Across those, `_int_malloc` takes 11%.
The kernel's part alone is about 9 ms.

## Where it gives way

`storm-ramp.toml`, on 4 cores and without photographs. Four of its twelve intervals, from 156 to 230 a second, had 10 to 19% steal and are invalid, so the knee is a lower bound.

| Arrivals a second | Completions | Cores | Relay's share at p50; p99, ms | Push at p50, s | Refusals in 15 s |
|---|---|---|---|---|---|
| 109 | 105 | 2.2 | 0; 6 | 0.55 | 0 |
| 134 | 131 | 2.6 | 0; 14 | 0.56 | 0 |
| 179 | 176 | 3.3 | 0; 232 | 0.56 | 0 |
| 230 | 139 | 3.4 | 3,631; 45,608 | 1.9 | 89 |
| 276 | 130 | 3.5 | 3,716; 27,107 | 16 | 12,176 |

It gives way at about **45 reconnects per core and second,** because the network threads are full. No step waited for the pools. At 1.5 times that load it completes 74% of its peak.
No acknowledged push was lost; 3 of 26,100 windows ended before their sync, and 152 devices had a late update.
A real reconnect takes about 19 ms, well beyond the first level of 5 ms, so the turns cannot tell a small sync from a large one, and a refusal delays a push too. [Admission](relay-overload.md#admission-on-the-cores) followed.

## Why one relay suffices

The tenfold storm takes under 5 of the 16 cores, and 140,000 connections 0.5 more. 3 TB a day, each byte fetched ten times, would take 2 cores on average.
With the storm's 42 ms, 16 cores would be full at about 2.5 times the tenfold fleet. That is extrapolated and an upper bound, since updates grow with the square of a repository's members and one lock guards the block engine.
A restart already takes too long at 140,000 connections. The full history of 600 million operations was not tried, and would need more cold reads.

## Every goal

[The relay's goals](relay-goals.md) has the later figures. "Before" is the commit at which this work began. Pairs ran in turn on one machine, twice each, with four scenarios at a time and up to 8% steal; a range includes one or two further runs of the later build.

| Case | Before | After | Goal | What stands in the way |
|---|---|---|---|---|
| CPU per reconnect, ms | 32 with real daemons, in a small storm | 19 at 134 a second without photographs; 42 in the whole storm. Neither is comparable, and real daemons were not run. | 10 | The flat profile above |
| The relay's share at p99, ms | Seconds | 51 | 20 | It holds up to 18,000 connections. Probably bursts of updates; not traced. |
| Full outgoing link: a push; a pull at p99, ms | 45–88; 111–738 | 87–121; **487–6,242** | 220; 245 | **[A regression](#a-false-alarm-and-the-regression-from-its-fix)** |
| Full incoming link: the same | 698–811; 293–300 | 128–189; 182–206 | 220; 245 | Holds, at 20 instead of 21.5 MB/s |
| Overloaded cores | | Pushes take 16 s, at 74% of the peak | 2 floors, 90% | [Above](#where-it-gives-way) |
| A small sync beside 500 uploads at p99, ms | 26–33 | 28–33 | 50 | Holds |
| A warm sync beside 200 cold ones, ms | 63–87 | 31–91 | 20 | Not attempted. Warm syncs alone had 16 in their first seconds. |
| CPU s per GB up; down, 64 flows | 5.8–6.5; 3.8–4.1 | 4.5–6.7; 3.5–4.0 | 1.5 | One fast flow takes 1.4. Each of 64 is paced in trains of a few packets, and `sendmsg` is then a quarter of a download. TCP took 3.8 and 2.4 on a loaded machine. |
| 1,000 uploaders on a slow disk: MB; MB/s | 1,300–1,320; 73–75 | 820–851; 85–92 | 1 GiB | Holds. The median upload still takes 10.4 of 12.3 s. |
| Idle connections | 24,000 | 140,000 in 5.7 GB and 0.5 cores | 140,000 | Holds |
| 40,000 repositories against 4,000 | 0.93 times | Not repeated | 1.2 | [Held](relay-overload.md#why-one-relay-suffices) |
| A restart with a mirror, s | 1.0; 2.3 at 40,000 | Not repeated | 2 | [A transaction per repository](relay-restart.md#what-remains) |
| SIGKILL, until all are back, s | 5 for 24,000 | 4 for 5,000; **74 for 140,000**, half in 15 | 10 | 1.2 ms each is 21 s on 8 cores. The last 1,200 had waited for a connect timeout of 25 s. |
| A relay dies during an upload, s | 10 | 2.0 at 30 ms; 4.3 at 300 ms, each until 200 kB had reached the other | 2.06; 2.6 | [Telling it from an outage](#failover). TCP still takes 10. |
| A commit, µs per subscriber | 96–114 | 82–87; 17 when updates coalesce | 14 | An update is a step, a packet, a repair symbol and an acknowledgement, each with a wake-up |
| A new member among 14,000 | 0.9 ms more than a file | Not repeated | 2 | [Held](membership-cost.md) |
| A mirror's refill at 80 ms, MB/s | 102 | 223, against 197 at 0 ms | 80% | Both are the emulator's limit. The window of 32 MiB allows 420, which is **a third** of the 1,247 on loopback. |

Per CPU-second of the server, a sync with changes: Gannet 386, Hypercore 16 (13–19), git 3.4 (2.8–4.0). Unchanged: 1,043, 92 (79–98) and 33 (30–34). All ran beside the test of idle connections, and Gannet once.

## The changes

| Change | Gain by itself |
|---|---|
| A coalesced train is one unit from the socket to the flow; the receive buffer is paged; a write and its flush share a system call | On a loaded machine, uploads 5.5–5.8 to 3.9–5.1 s per GB and downloads 3.9–4.4 to 3.1–3.8. 1,000 uploaders: 1,544 to 1,173 MB. |
| Congested links continue in the order of a `ServiceQueue` | 81 to 86 MB/s on the slow disk, in one run |
| A permit per request while the budget is used up or the incoming link is full | 1,076 to 867 MB. A push on the full link 1,146 to 194 ms. |
| Lanes without channels; no thread clocks for inline steps; fewer idle timers | With the first row, 52 to 40 kB per connection. Not measured apart. |
| All updates together get one turn in eight | Beside three busy repositories, others' syncs take 0.4–1.7 s at p99 instead of 2.4–4.1 s, and 26–43 ms at the median. **That is still unfair.** Beside busy devices: 46–51 ms instead of 84–98. |

500 downloads now take 510 MB instead of 430, perhaps through the larger pages of the send buffer. The earlier rise of 20% in the main job's RSS was not examined.

Tried and not kept:

- **Other allocators,** in four quarter storms at once, with 22% steal: glibc 28.6 ms per reconnect, mimalloc 28.3, and with huge pages 26.8 and 26.3. mimalloc took 14 to 19% more memory.
  `GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=67108864` gives that 6% for 2% of memory. The wrong guess was that TLB misses dominate.
- **Refusing when an account of the first level has waited for 100 ms.** Any herd causes that. A small sync beside 500 uploads then took 2.2 s at p99, and beside busy repositories 8.7 s at the median. The rule is now 2 s for any account.

### Failover

The first version moved an upload as soon as the other relay had acknowledged a keepalive: 2.0 and 3.3 s. But after 2 of 6 outages of the device's own link, the other relay received the file too.
The silence must now outlast that answer by 0.5 s and two round trips, and none of 8 outages did that. `measure_upload_failover` measures both. No test that runs by default covers the decision.

### A false alarm, and the regression from its fix

In the first storm, with 20 million operations, half of one minute's syncs took over 2.5 floors and many 30 s, while small ones were unaffected and the link was a tenth full.
That points to the limit on the outgoing link, which was not recorded then. Links that are cut lose everything, a stall makes every connection resend, and under a steady load two false alarms confirm each other.
Now a site that acknowledges nothing does not count, a limit needs two lossy samples, and only a limit that is in force can be confirmed. Two later storms never had a limit.

**That broke `full-link` in two of four runs:** pulls took 0.8 s at the median and 6 s at p99, as they did without any limit. It was [fixed later](bugs/relay14-1.md).
The probable cause is that the later start leaves a backlog that outlasts the 3 s of draining, so the controller records the loss as unrelated and stays off.

## A full disk

A storm with 20 million operations filled the disk, which had 168 MB left at 580 s, since the history is stored twice. From 480 s on, the relay completed 33 to 62 of 100 syncs a second and refused 79,000 connections.
Waits for a turn took 10 to 50 s **while only 3 of 8 cores were busy,** so the network threads were blocked, probably on the block engine's lock. No acknowledged push was lost.
The same build did not do that with 8 million operations and room on the disk. A later profile [found the cause](bugs/relay14-2.md).
