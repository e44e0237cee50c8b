# Camps, ships and bad links: what holds, and what stands in the way

**Problem.** In `field-season.toml` a site's local network returns with its uplink, so the [agreed leader](agreed-leader.md) did not help there. In a full run, 4% of the camps' syncs and 45% of the ships' met the goal
of 1.5 floors plus 100 ms. With about one core per device, their medians were 2.2 and 1.15 floors instead of 4.3 and 1.57, so waits for a CPU explain much of that run.

**Decision.** Traces of single syncs, packet by packet, named the waits below. A camp that is still forming keeps downloading for itself, because following is slower.

## Waits that the floor does not have

| Site | Wait | Change |
|---|---|---|
| Camp | Devices started 57 to 186 ms after the first packet. mDNS delays its query and its answer, and known neighbours were not probed | A relay's answer prompts probes of known neighbours, and a device announces itself to a new one: 57 to 80 ms |
| Camp | 1.25 s in a first window. The kernel's repeated SYN to port 443 was rejected, and the daemon ignored that sign of a link | It probes UDP at once. Camps that found the link over 200 ms late: 7 of 24 before, 0 of 24 after |
| Camp | 2 s after a trial of TCP | [A neighbour's report wakes the handshake](bugs/site14-3.md) |
| Ship | 325 ms for discovery, even with all neighbours found | The first neighbour ends it |
| Ship | Time slots delayed the leader by over 40 ms, so a second one pushed too | The wait is a quarter of the round trip |
| Ship | A follower's documents were held after 5.6 to 8 s, although their operations had arrived after 2.7 s. Each late photograph's manifest counted as the leader's unanswered work, and followers waited for each other | Offers wait only for the leader's work, and streams take turns with operations |
| Both | The remembered capacity was far off | [It is the rate that arrived](remembered-capacity.md) |
| Both | A round trip in the first window, without a remembered capacity | **Remains** |
| Camp | Operations from a neighbour are pushed a round trip after a device's own. Local exchanges start after 100 ms | **Remains** |
| Camp with a permanent local network | The leader stores an operation before it passes it on, and sends three copies at 50 Mbit/s | **Remains** |

## Before and after

Real daemons run one group of `field-season.toml`, reduced to 16 devices and 16 repositories, with windows of 5 to 18 s and 0.3 photographs per device and outage. Each run had 16 cores of a shared machine, with the test profile.
The seeds 8101 and 8102 are new. "Before" is the build and generator from which this work started, so "after" includes other changes of the same day.

| Group | Syncs | Work p50, ms | Floors p50, p90, worst | Within the goal |
|---|---|---|---|---|
| Camps, before | 128 | 265 | 1.50, 2.94, 14.6 | 73% |
| After | 128 | 259 | 1.57, 2.61, 3.15 | 80% |
| Ships, before | 96 | 4,886 | 1.41, 1.70, 2.02 | 58% |
| After | 96 | 3,809 | 1.16, 1.56, 1.61 | 83% |

A camp's tail is gone in these runs, and its median is unchanged. One ship run of "after" saturated its cores, and the generator marked its timings invalid. No run had a violation.

## Rejected designs

| Design | Result |
|---|---|
| A forming camp follows its leader. The commit is "Try following the leader while a camp forms" | On 32 idle cores, three seeds each: bytes down without photographs fell from 3.8 to 4.2 times the floor's to 1.13 to 1.95. Medians rose from 294 to 368 ms to 406 to 580, and syncs within the goal fell from 59% to 15%. With a quarter of the cores per camp it lost too |
| Media between neighbours pauses during the first exchanges. The commit is "Try pausing local media during a reconnect's first exchanges" | Within the goal, two seeds each: camps 63% without and 61% with, ships 79% and 88%. That is within the spread of the runs |

**Wrong guess.** I expected one download instead of four to win once cores are scarce. The extra hop through the leader cost more than the saved work.

## Every goal

"Now" is `a9bc2f69` on a loaded machine, with seeds that no change had used. "Real" rows are processes on emulated links, with seeds 41 to 44. "Virtual" rows start at seed 9000, and those of `measure_profiles` change
the rate and the round trip by factors of 0.2 to 2. [Performance](../docs/performance.md) has the commands. "Before" is the previous version of this table. The generator marked the timings of its runs of sites and unsteady links as invalid, for saturated cores or stolen time.

| Case | Goal | Before | Now | For a miss: attempts, and what stands in the way |
|---|---|---|---|---|
| Work time at p99, every group | 1.5 floors plus 100 ms | Missed | **Missed.** Virtual, later reconnects: over 99% meet it on broadband, Starlink and VSAT, 98.8% on Wi-Fi, 97.7% on cellular and 96.8% on Certus. Real, with gaps of 5 to 8 s: 87% of 138 on Wi-Fi, 89% of 38 on cellular, 49% of 35 in huts | The waits above, [a lost probe](unsteady-links.md#a-lost-probe), and [the huts' queues](unsteady-links.md#what-remains). Even a sender without a rate limit misses in 0.5% to 1% on links whose rate changes. The storm was not run again |
| A site's median | One device's, plus 30 ms | Camps 302 to 362 ms, against 202 to 244 | Ships hold: 4,141 ms, against 4,181 in six syncs. Camps **miss**: 318, against 217 | The leader's store and its three copies |
| A camp's downloaded bytes | 1.3 | 0.99 to 1.42; 3.8 to 4.2 while it forms | **1.35** with a permanent local network, and 1.36 for one device. A ship has **3.5**, and one device 1.37. A forming camp was not run again | One copy costs a forming camp over 100 ms, as above. The ship's bytes were not examined |
| Bulk with 10% loss, jitter, a policer, beside cubic | 1.05 times the best TCP | Held | Holds on three seeds each: at most 0.99, 0.98, 1.01 and 0.94 times its time. Virtual: cubic keeps 64% | |
| The same on Certus | 1.05 | 1.12 floors, against 1.03 | **1.07, 1.07 and 1.18** times cubic's | [A choice of a short queue](congestion-control.md#misses) |
| A small sync at p99 | Half of BBR's time, or 1.5 floors | Wi-Fi 1.12 to 1.20, Starlink 1.58, bursty VSAT 2.06 | Virtual, 350 kB and 15 kB: Wi-Fi 1.13 to 1.20. Starlink 1.46 and **1.81**, bursty VSAT **2.13 and 2.00** | One lost flight. An early copy and repair for 25% of loss reach 1.45 to 1.52, for 1.62 times the bytes instead of 1.24 in every sync. Either alone leaves one kind of sync at 1.8 to 2.2 |
| UDP is dropped or throttled, later syncs | TCP's time plus a round trip | Held | Holds: 0.61 to 0.64 s against 0.63 to 0.66, and on VSAT 5.23 to 5.39 against 5.24 to 5.34 | |
| An MTU black hole | 1.5 floors from the second sync | 1.39 | Holds: 1.38 to 1.40 | |
| A false verdict of throttling | No measurable cost | Up to a quarter of the long transfers on Certus | **Missed.** Virtual: 0% to 2% on Certus, 6% to 7% on Wi-Fi, up to 8% with cellular jitter and on Starlink | [Four variants](unsteady-links.md#false-trials-of-tcp). Those with fewer false trials miss real shapers |
| Windows of 5 to 15 s over TCP | 1.3 floors | 1.27; VSAT 1.64 | 1.04, 1.04, 1.05 and **1.38**; VSAT **1.34 to 1.90** | [Three attempts](unsteady-links.md#windows-of-5-to-15-s-over-tcp-on-vsat). Round trips and headers alone make 1.42 on VSAT |
| Windows of 4 to 8 s | 3 floors at p99 | Behind tinyproxy a daemon did not finish | The worst of about 160 syncs: UDP 2.98, TCP **5.2**, tinyproxy **15**. A file of 1.8 MB: at most 1.7, 1.9 and **3.4**, and all 36 finished | [Missed outages are fixed](unsteady-links.md#a-stream-missed-a-short-outage). See [what remains](unsteady-links.md#what-remains) |
| 8% loss, with outages | 3 floors at p99 | Not measured with outages | p90 and the worst of about 70: UDP **3.3 and 26**, TCP **3.4 and 6.8**, tinyproxy **4.5 and 32** | The same |
| Probes through a proxy | A few connections | 13 to 15 | **10 to 11** for 16 absent remotes, and 33 to 41 in the first two minutes | Tinyproxy holds each for 130 s, so one request every 12 s holds 11. Fewer would delay the notice of a returning link |
| 500 Mbit/s at 300 ms | 430 Mbit/s | 363 | **376** | The wire and two round trips take 11.1 s of the 11.6. In virtual time a startup gain of 3 or 4 takes 12.63 s to 12.13 or 11.99, and 3 breaks the detection of throttling |
| From a silent return to the first answer | One round trip less | 0.16 to 0.42 s with credit, computed | The median wait for the first packet is 0.10 s between short windows, and 0.13 to 0.44 s in the season's groups with short gaps. **Unchanged** without [credit](probe-credit.md) | The budget of 3 MB a day |
| Drops on a relay's own link | 13% | 26% | Virtual: **22%** | [Other variants](congestion-control.md#four-later-corrections) give up the share beside cubic. The simulation lacks the relay's own limit |

Idle daemons after a relay's SIGKILL, and a route that grows from 40 to 700 ms, were not measured again.

## Open

1. A ship's document still waits behind media at times. In 96 syncs with a photograph per device and gap, one took 3.2 floors and the rest at most 2.1. That one spent 0.14 s on a neighbour, 6.7 s on round trips and 2.5 s in the link's queue.
2. Neighbours query each other about all media after every change: one ship of 8 exchanged 7,300 such messages in a window.
3. A leader could pass operations on before it stores them, and followers to each other.
4. A first reconnect has no remembered capacity, and misses the goal in 9% to 13% on Wi-Fi, VSAT and Certus.
