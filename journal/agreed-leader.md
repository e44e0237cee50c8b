# A site agrees on its leader before the uplink returns

**Problem.** In `field-season.toml` a camp's work time was 4.1 floors at the median and a ship's 1.4, with 21 and 6.6 at p99. A camp downloaded 5.2 copies. The [leader](site-leader.md) was the first device
to reach the relay, so each return of the uplink began with an election: a probe per device, a wait for ties, and on a fast link a download per device.

**Decision.** The order of the devices outlasts an outage, and the leader levels the repositories meanwhile. One device's probe answers for all, one device's outage makes all probe, and media yields to a neighbour's work.
The wait for ties and the deadline for joining are deleted. [Sites](../docs/sites.md) has the rules.

**The design needs a local network that outlasts the uplink.** `field-season.toml` takes both down together, and was not changed. Its sites still form anew in each window, and the comparisons below show no gain in their time.
`has_permanent_lan = true` keeps the local network up, as in `workloads/shared-uplinks.toml`.

## Measurements

Real daemons run one group of `shared-uplinks.toml` with `has_working_directories=false`, once per cell. "Before" is the build from which this work started. Cells are of the windows after the first.
The four cores were reserved, but the machine was overloaded, and the generator marked **all timings of seed 7301 invalid**: 6% to 17% of the packets were late. Bytes still count.

| Seed 7301 | Work p50, p90, ms | Floors p50, worst | Within 1.5 floors plus 100 ms | Link detected, ms | Bytes down over the floor's |
|---|---|---|---|---|---|
| 2 camps of 4, before | 917, 1,200 | 5.21, 10.4 | 5% | 122 | 5.94 |
| After | 512, 871 | 2.88, 5.8 | 38% | 76 | 2.74 |
| One device with a camp's edits | 386, 520 | 2.69, 3.4 | 31% | 63 | 1.46 |
| 2 ships of 8, before | 5,709, 6,025 | 1.62, 1.84 | 25% | 1,057 | 2.34 |
| After | 4,226, 4,921 | 1.15, 1.52 | 100% | 814 | **2.67** |
| One device with a ship's edits | 4,157, 5,093 | 1.02, 1.20 | 100% | 793 | 1.72 |

The first window follows the daemons' start. There, ships went from 2.01 to 1.59 floors, and camps from 4.6 to **5.6** (8 samples; the link was detected after 616 ms, for a cause that was not traced).

A ship of 16 from `large-site.toml`, whose local network returns with the uplink, took 1.97 floors before and 2.08 after, with invalid timings. Its bytes down fell from 4.54 times the floor's to 1.47.

With seed 3901, on which the design was developed, three camps downloaded 4.11 times the floor's bytes before and 1.18 after. Their median was 455 ms, and a single device's 241.

| With photographs | Before | After |
|---|---|---|
| Ships, seed 3901, on loaded cores: floors p50 in the first window; later | 1.69; 2.34 | 1.35; 1.40 |
| Ships, seed 7117, on 4 saturated cores: the same | Not run | 1.74; 2.17. Two runs with the test profile: 1.26; 1.10, and 1.65; 2.98 |
| Camps whose local network returns with the uplink, seed 7117, on 4 saturated cores: the same | 8.8; 8.1 | 6.1; 8.9 |
| 200 kB saved in turn on four devices that each upload 2.7 MB over VSAT, in seconds. An idle link takes 5 to 7 | 18.5, 14.1, 20.0, 16.2 | 11.3, 5.9, 10.8, 16.1 |

The last row is `measure_saves_beside_the_photographs_of_neighbors`. Its saves still take up to three times as long as on an idle link, and were not traced.
In a further run of seed 7117 on 2 saturated cores, with windows up to 12 s late, one ship's documents were not held within a window of 19 s.

## Options

| Option | Result | Verdict |
|---|---|---|
| The first device with an answer leads, without a wait for ties | Ships: 2.55 floors in the first window and 1.94 later. Time slots deliver several answers at once | Rejected |
| The leader is agreed, and waited for at most 40 ms | 1.67 and 1.95 | Kept |
| Also media yields, and an idle follower no longer counts as a sharer of the download | 1.35 and 1.40. The leader had been paced at an eighth of the link. This build also had faster merges | Kept |
| A camp's followers keep downloading for themselves | Median 427 ms against 455, with 3.94 times the floor's bytes against 1.18 | Only while a site forms |
| A neighbour passes on its own connection's answers | A neighbour could fake "held" | Not built. It passes on only a round trip and an address token |

**Wrong guess.** I expected the election's waits to be most of a ship's gap. Removing them alone made it worse. Followers kept dead connections through an outage, because a queue could explain their silence,
and the relay divided the download among connections that had nothing to receive.

**A tie that the simulator found.** A device that reached the relay just as its neighbour stopped waiting for it became a second leader, and every operation was pushed twice. It now yields to a neighbour that has been at a relay for 20 ms.

## The goals for camps, ships and bad links

[A later table](camps-and-bad-links.md#every-goal) supersedes this one, and covers the items 2 and 5 below.

| Case | Goal | Verdict | What stands in the way |
|---|---|---|---|
| Work time at p99, every group | 1.5 floors plus 100 ms | Ships without media held it after their first window. **Missed** in camps and with media. The storm was not run again | A single device misses it on a camp's link too. In camps, 41% of the time was a wait for a CPU |
| A site's median | One device's, plus 30 ms | **Missed** by 39 ms on ships, and by 96 to 184 ms in camps | Not isolated. The leader stores an operation before it passes it on, and sends three copies over a local network of 50 Mbit/s behind an uplink of 80. Eight daemons share four cores |
| A camp's downloaded bytes | 1.3 | 1.18 with one seed, and **2.74** with another | The second has a floor of only 41 kB per window. A single device there adds 48 kB to its floor, and a camp 72 kB. Those bytes were not broken down |
| Bulk under loss, jitter, a policer and cubic | 1.05 times the best TCP; cubic keeps a third | Holds, within the seeds' spread. **Missed** with bandwidth on demand | [That link grants capacity for a queue](congestion-control.md#misses) |
| A small sync at p99 | Half of BBR's time, or 1.5 floors | Holds in virtual time on Starlink and up to 10% loss. **Missed** on bursty VSAT | [One lost flight](remembered-networks.md#the-last-packets-of-a-sync) costs a round trip |
| UDP is dropped or throttled | TCP's time plus a round trip | [Holds](remembered-networks.md#verdicts) | |
| An MTU black hole | 1.5 floors from the second sync | Holds: 1.39 | |
| A false verdict of throttling | No measurable cost | Holds, but for one trial a day behind a policer | |
| Windows of 5 to 15 s over TCP | 1.3 floors | 1.19 on broadband. **Missed** on VSAT: 1.53 and 1.86 | Three round trips and the kernel's slow start in each window |
| Links that come and go, or lose 4% to 12% | 3 floors at p99 | **Missed.** With windows of 3 to 9 s, gaps of 1 to 5 s and invalid timings, 106 later syncs took 1.7 floors at the median and 3.1 at p90. The worst on Wi-Fi and cellular took 6.4, and a hut's did not finish. Loss and the proxy were not run again | Not traced. [Outages that a connection outlasts](metered-links.md#short-outages) cost less than before |
| Probes through a proxy | A few connections | [13 to 15](remembered-networks.md#probes) for 16 absent remotes | A proxy holds each request for 130 s |
| 500 Mbit/s at 300 ms | 430 Mbit/s | **Missed:** 364 | [The start](congestion-control.md#misses) |
| From a silent return to the first answer | One round trip less, within 3 MB a day | **Missed.** It still takes a probe and a flight. A site's other devices no longer add a probe of their own | [A probe has 43 bytes](remembered-networks.md#probes), and a handshake 185. Each further byte adds 14 ms to the mean wait |

## Open

1. Measure on idle cores, with working directories and slow disks, and run `large-site.toml` with all 32 daemons. None of that was run after this change.
2. A site's probes are in phase, since its devices notice an outage together. With random phases, N devices would find the link after 1.25 / (N + 1) s on average, not 0.6 s, at no cost.
3. Sixteen daemons that copy 330 MB of media to each other use 145 CPU s, as before. The profile is flat. Repeating queries every 500 ms instead of 20 still took 113 s for a shorter run, and was not kept. This load hid the regression of media in camps, which remains unexplained.
4. Wants that remain from an earlier window are requested only after `Done`, which costs three or four round trips.
5. A tester's links: after a route changes from 40 to 700 ms, a flow stays at half its rate (2.1 floors, not reproduced in virtual time). A remembered "UDP is dropped" slows a lossy next network with the same address and round trip.
   With 40% of loss upward, an upload reaches a tenth of the link, as in 0.4.0.
