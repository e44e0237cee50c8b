# The relay's goals at ten times the fleet

"At first" is the relay before any work on its load. "Storm" is the build of [the tenfold storm](tenfold-storm.md). "Now" is one run on an otherwise idle virtual machine of 32 cores without LTO, several scenarios at a time, unless a row says otherwise.
Figures marked † are from an earlier build, before pushes were ranked first. The storm was repeated at its full rate and size of store, but for 300 s instead of 600: 29,800 daemons, 26,000 connections, no refusal, no late update, and none of 143,007 acknowledged pushes lost.
Three of its six intervals had 10 to 12% steal and are invalid.

| Case | At first | Storm | Now | Goal | For a miss: the attempts, and what stands in the way |
|---|---|---|---|---|---|
| CPU per reconnect, ms | 61 | 32 with real daemons; 42 in the storm | **34** with 120 real daemons; **41** in the storm; 10 to 14 on a saturated core without photographs | 10 | Selective polling gained 3%. Fewer wake-ups (8%) and huge pages (5 to 8%) were not kept. A reconnect is [about 300 packet events and 140 context switches](relay-cpu.md#wake-ups-and-system-calls), and no function has 4%. |
| The relay's share of a sync at p99, ms | Seconds | 51 | 14 | 20 | Holds. Each interval had 7 to 15, but the last 365, in which all devices leave at once. The probable cause of the 51 was the generator's request for the metrics each second, which visited every link under a lock. |
| Full outgoing link: a push; a pull at p99, ms | 66,000 | 87–121; 487–6,242 | 53–57; 111–114 in three runs, at 21 of 23.5 MB/s | 220; 245, at 90% | Holds. 500 downloads that start in one instant give [**2.4 s**](relay-overload.md#measuring-the-link) †. |
| Full incoming link: the same | | 128–189; 182–206 | Not repeated | 220; 245 | Held, before [its controller changed](incoming-limit.md) |
| Overloaded cores: a push | 66 to 88 s at p99 | 16 s at the median, at 1.5 times the capacity | At 1.9 times, an office's: 0.13 s at the median, **16 s** at p99 | 2 floors and 100 ms | [Four changes](relay-overload.md#admission-on-the-cores). Beyond 1,024 connections that only push, a thread still refuses at once, which probably is the tail. |
| The same: small syncs; goodput | | 74% | **5 to 20 floors** at the median; **55 to 88%** by interval | 2 floors; 90% | Only long pulls and updates can wait. At 133 a second the other work alone fills the core, so meeting this needs the first row. 8 of 4,000 devices had an update after over 30 s. At 200 a second, the run did not end within 150 s. |
| A small sync beside busy repositories at p99, ms | 2,400–4,100 | 400–1,700 | 73 †, against 15 alone | No starvation | Holds. Beside busy devices 85. |
| A small sync beside 500 uploads at p99, ms | 6,300 | 28–33 | 26 | 50 | Holds |
| A warm sync beside 200 cold ones at p99, ms | 2,000 | 31–91 | **42**, against 10 alone | 20 | Per-step use of the cache gained a factor of 30. In a trace on a loaded machine, the network threads slept 59 times in 3 s on a lock or a wake-up, and once on the disk. The rest is probably the 8 threads of cold steps on the same 2 cores; lowering their priority was not tried. |
| CPU s per GB over UDP, up; down | 3.9–7.6; 3–4 | 4.5–6.7; 3.5–4.0 | **4.8; 5.0**, and 3.9–4.4; 3.5–3.9 on another machine | 1.5 | Trains, paged buffers and other allocators were tried. [Cryptography, sockets and the disk alone take 1.5 and 1.2.](relay-cpu.md#wake-ups-and-system-calls) |
| 1,000 uploaders on a slow disk, MB | 4,200 | 820–851 | Not repeated | 1 GiB | Held |
| Idle connections | 18,976 | 140,000 | 140,000 in 5.8 GB and 0.6 cores † | 140,000 | Holds |
| 40,000 repositories against 4,000 | 2.4 times | 0.93 | Not repeated | 1.2 | Held |
| A restart with a mirror, s | 13, and failures | 1.0; **2.3** at 40,000, and no failure | Not repeated | 2 | [A transaction per repository](relay-restart.md#what-remains) |
| SIGKILL, until all are back, s | 30 | 74 for 140,000 | **30** for 140,000; 8.7 for 14,000 on one core † | 10 | [Four changes](relay-restart.md#140000-daemons). The reconnects take 139 CPU s, which is 17 s on 8 cores. |
| A relay dies during an upload, s | 10 | 2.0 at 30 ms; **4.3** at 300 ms | Not repeated | 2.06; 2.6 | [Telling it from an outage](tenfold-storm.md#failover) |
| A commit, µs per subscriber | 70 | 82–87 | **69** with 14,000 †; 16 when updates coalesce | 14 | Selective polling gained 5%. The transport alone takes 43%, for a packet, a repair symbol and an acknowledgement. Encoding, which could be shared, is within the step's 8%. |
| A new member among 14,000, ms | 56 | 0.9 | Not repeated | 2 | [Held](membership-cost.md) |
| A mirror's refill at 80 ms, MB/s | 102 | 420 by calculation | **341** through a delaying proxy: 66% of UDP without delay (515), and 40% of loopback (844), which uses TCP | 80% | The window of 32 MiB allows 420. With 128 MiB, a loaded machine dropped 9,600 datagrams and fell from 285 to 212. One UDP flow stays below 80% of TCP even without delay, so this needs several connections. |

At `8ec9f4e2`, the storm for 300 s had no invalid interval: 43 CPU ms per reconnect, a share of the relay of 12 ms at p99, and none of 144,037 pushes lost. In its last minute that share was 1.4 s, for uploads of photographs (2.0 s at p99), with no known cause.
140,000 daemons were back 24 s after SIGKILL. In the overload, an office's push took 0.14 s at the median and 16 s at p99, and 8 of 4,005 devices again failed a deadline. [The other measurements](relay-limits.md) of that build are about uploads and the bucket.

[The storm's record](tenfold-storm.md#every-goal) has the comparison with git and Hypercore, which was not repeated.
