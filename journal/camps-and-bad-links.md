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

"Real" rows are one run of [`measure_syncs_on_link_profiles`](congestion-control.md#real-processes) with the new seed 11, on a loaded machine. "Virtual" rows are `measure_profiles` with seed 7000 and 1,000 syncs, on profiles
whose rate and round trip were changed by factors of 0.6 to 1.6. "Before" is from [the previous table](agreed-leader.md#the-goals-for-camps-ships-and-bad-links) and its sources.

| Case | Goal | Before | Now | For a miss: attempts, and what stands in the way |
|---|---|---|---|---|
| Work time at p99, every group | 1.5 floors plus 100 ms | Missed | **Missed.** See above. Virtual, later reconnects: over 99% meet it on broadband, Wi-Fi, Starlink and VSAT, and 97.5% to 98% on cellular and Certus | The remaining waits above. Even a sender without a rate limit misses in 0.5% to 1% on links whose rate changes. The storm and the full season were not run again |
| A site's median | One device's, plus 30 ms | Missed by 96 to 184 ms in camps | **Missed.** Permanent local network, idle cores: 302 to 362 ms, against 202 to 244 | The leader's store and its three copies. Ships were not compared again |
| A camp's downloaded bytes | 1.3 | 1.18 to 2.74 with a permanent local network | 0.99 to 1.42 there, in six runs. **3.8 to 4.2** in a forming camp | One copy costs over 100 ms, as above |
| Bulk with 10% loss, jitter, a policer, on Certus, beside cubic | 1.05 times the best TCP | Held, within the seeds' spread | Real: 1.06, 1.06, 1.08, 1.12 and **2.34** floors. The best TCP took 1.08, 1.06, 1.08, 1.03 and 2.07 on earlier seeds. Virtual: 1.06, 1.05, 1.07, 1.11 and 1.47, and cubic keeps 65% | Certus is [a choice of a short queue](congestion-control.md#misses). Beside cubic, earlier seeds took 1.35 and 1.85, and TCP was not run on this one |
| A small sync at p99 | Half of BBR's time, or 1.5 floors | Bursty VSAT 1.94 to 2.09 | Virtual: Wi-Fi 1.12 to 1.20. Starlink **1.58**, bursty VSAT **2.06** | One lost flight. An early copy and repair for 25% of loss reach 1.45 to 1.52, for 1.62 times the bytes instead of 1.24 in every sync. Either alone leaves one kind of sync at 1.8 to 2.2 |
| UDP is dropped, later syncs | TCP's time plus a round trip | Held, but misled on another network | Real: 5.24 to 5.33 s, and TCP took 5.3. [Another public network ends the verdict](remembered-capacity.md#a-verdict-on-another-network) | |
| An MTU black hole | 1.5 floors from the second sync | 1.39 | Real: 1.38 to 1.39 | |
| A false verdict of throttling | No measurable cost | Thought to hold | **Missed** in uploads. Virtual: a quarter of the long ones on Certus, and 3% on Starlink | See below |
| Windows of 5 to 15 s over TCP | 1.3 floors | 1.19; VSAT 1.53 and 1.86 | Real: 1.27; VSAT **1.64** | Three round trips and the kernel's slow start in each window. No attempt |
| Links that come and go | 3 floors at p99 | Through a proxy, windows of 4 to 8 s: a daemon never finished, `sync --wait` 3.8 to 4.0 | One run each: a daemon behind squid **3.04**, and behind tinyproxy **unfinished** at 4.2. `sync --wait` 2.93 | A stream that is silent after a transfer is now probed. The rest was not traced. With 7% loss a proxy takes 1.3 to 1.9 |
| Probes through a proxy | A few connections | 13 to 15 | Not run again | |
| 500 Mbit/s at 300 ms | 430 Mbit/s | 364 | Real: **363** | The wire and two round trips take 11.1 s of the 11.6. In virtual time a startup gain of 3 or 4 takes 12.63 s to 12.13 or 11.99, and 3 breaks the detection of throttling |
| From a silent return to the first answer | One round trip less | A mean wait of 0.62 s | [0.16 to 0.42 s with credit](probe-credit.md), computed. **Unchanged** without | The budget of 3 MB a day |
| Idle daemons after a relay's SIGKILL | 10 s | 74 s | The device's [backoff is slower](probe-credit.md#a-relay-that-restarts). Not measured here | |
| A route from 40 to 700 ms | | Virtual: 1.37 floors | 1.08, and 1.25 to 1.46 at 20 Mbit/s | |
| Drops on a relay's own link | 13% | 26% | Virtual: **26%** | Startup gains of 3 and 4 gave 22% and 21%. [Other variants](congestion-control.md#four-later-corrections) give up the share beside cubic. The simulation lacks the relay's own limit |

## Open

1. False trials of TCP. All came from the test for a shaper, whose reference is the highest early estimate. Dividing it among the sharers took Certus from 26 of 96 to 18. Bounding it by the remembered capacity was not tried, since a remembered shaper might then go unnoticed.
2. Neighbours query each other about all media after every change: one ship of 8 exchanged 7,300 such messages in a window.
3. A leader could pass operations on before it stores them, and followers to each other.
4. A first reconnect has no remembered capacity, and misses the goal in 9% to 13% on Wi-Fi, VSAT and Certus.
