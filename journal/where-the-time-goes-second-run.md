# Where the time goes: the second run

`workloads/field-season.toml` at full size, one run, with the seed, the host sizes and the command of [the first](where-the-time-goes.md), but `--push-seconds 360`.
The code is **`b7e5dc1f`** with two edits: the median loss of [the incoming limit](incoming-limit.md), and no local history packs, whose second copy of 19 GB did not fit the relay's disk.

**55% of the first windows' syncs meet the goal** of 1.5 work floors plus 100 ms, against 46%. The goal is 99%, and **every class misses it**; huts and cellular links reach 97%.
Over all 12,237 syncs the generator reported 67%, against 57%, but [both are too high](#the-floors-of-later-windows-were-too-high): the second run's is about 56%.
Media takes 1.2 floors at the median, as before, and about 6 at p99, against 9. In order of size, what remains is:

1. **Camps and ships,** which have 76% of the misses. Their devices wait for a core for 38% and 49% of the time, since 4 or 8 of them share the 2 cores of a host.
2. **A ship's documents behind its media.** All of the worst 1% had pushed their operations long before, and then waited for a neighbour.
3. **Offices,** whose floor of 84 ms leaves 140 ms for a third round trip, the disk and computing.
4. **A lost probe** on Wi-Fi costs 1.25 s.

The disk was first before. It is now 12% of an office's time and 3% of a camp's.

## The question for many machines

Sealed packs, the order of bytes, shared flushes, the agreed leader and the relay's new scheduler have only run with 122 daemons on one disk, where that disk hides the rest.
At full size, what do they gain, what is the largest cause now, and does the fleet still converge? The run uses the same hosts and command as the first.

## The run

It cost 305 core-hours: 9 minutes to start the hosts and set them up, 14 measured and 12 of verification. No fault was applied, and no host was lost.
**It converges:** all 230 hosts verified, 112,902 histories were compared, and there was no violation and no sync error. The last host had pushed 224 s after the end.

**The timings are invalid by the generator's rule,** as the first run's were: 210 hosts passed 80% utilization or 10% of stolen time in some 5 s. The median host was 18% busy.
The relay's host lost 4 to 5 of its 8 cores to other tenants from 232 to 275 s, and from 545 to 576 s. The two runs had different machines, whose speeds differ by up to a factor of 2.
A profiler sampled the relay for 30 s, and one host for 120 s.

## The floors of later windows were too high

Offices seemed to upload 416 kB in a sync whose push took 127 ms, on a link that carries 155 kB in that time. A daemon keeps receiving after its sync. With the relay on another host,
the generator did not record that the relay had those operations, and counted them as uploads of the next window. That raised the floors of the later half of the samples, **in both runs**.
Work times, first windows, and runs on one machine are not affected.

The generator now records what synced devices hold when a window closes. With 4 daemons on two hosts and 10 kB of own work per window, later uploads were 10 to 21 kB, and are 9 to 13.

The estimate below limits each device's later uploads to those of its first window. The first run's records were not kept, so it has none.

| Link class | First windows: floors p50 / p99 | Within the goal | All windows, estimated: floors p50 / p99 | Within the goal |
|---|---|---|---|---|
| `office` | 2.1 / 13 | 64% | 2.0 / 11 | 69% |
| `office_archive` | 2.7 / 12 | 43% | 2.6 / 11 | 47% |
| `airport_wifi` | 1.2 / 3.0 | 87% | 1.2 / 3.6 | 84% |
| `cellular` | 1.0 / 2.2 | 97% | 1.1 / 2.6 | 93% |
| `starlink_camp` | 4.3 / 12 | 4% | 4.0 / 12 | 10% |
| `vsat_ship` | 1.6 / 3.9 | 45% | 1.7 / 4.4 | 38% |
| `iridium_hut` | 1.0 / 1.7 | 97% | 1.0 / 1.7 | 97% |

The floors then sum to 23,416 s, and the media medians rise by 0.02 to 0.05. **All floors and ratios in the rest of this entry are as reported,** so that they compare with the first run's.

## Time and limit

The limit is the work floor, counted as in the first run. All syncs together took 34,067 s (before: 40,454), against floors of 31,336 s.
A device's first work was done 304.1 s after time 0 at p50, 545.8 s at p90 and 651.0 s for the last. Its arrival plus its floor gives 302.2, 545.0 and 632.5 s.

Times are seconds, and the first run's figure is in parentheses. Each p99 is the plain percentile.

| Link class | Syncs | Floor p50 | Work time: p50 | p90 | p99 | Last | Floors: p50 | p99 | Within the goal |
|---|---|---|---|---|---|---|---|---|---|
| `office` | 1,677 | 0.11 | 0.19 (0.26) | 0.43 (0.92) | 1.5 (2.3) | **7.7** (4.6) | 1.8 (2.2) | 10 (23) | 75% (56%) |
| `office_archive` | 329 | 0.10 | 0.24 (0.35) | 0.53 (2.9) | 1.2 (4.9) | 1.8 (6.1) | 2.2 (3.3) | 11 (52) | 59% (36%) |
| `airport_wifi` | 3,122 | 1.0 | 0.91 (1.1) | 2.4 (3.1) | 5.0 (7.5) | 11 (20) | 1.0 (1.1) | 3.1 (5.9) | 91% (79%) |
| `cellular` | 893 | 1.7 | 1.3 (1.5) | 4.3 (4.8) | 9.8 (14) | 12 (22) | 0.95 (1.0) | 2.2 (4.5) | 97% (86%) |
| `starlink_camp` | 2,952 | 0.21 | 0.71 (0.97) | 1.4 (2.7) | 2.8 (4.4) | 6.6 (11) | 3.1 (4.1) | 11 (21) | 23% (16%) |
| `vsat_ship` | 2,374 | 4.7 | 6.2 (6.3) | 10 (12) | 31 (48) | 74 (143) | 1.4 (1.4) | 3.6 (6.6) | 63% (60%) |
| `iridium_hut` | 890 | 7.4 | 6.3 (6.7) | 20 (23) | 40 (68) | 74 (126) | 0.96 (1.0) | 1.7 (3.9) | 98% (93%) |

Two conditions that dominated the first run now cost little. Cells are floors at p50 / p99.

| Link class | Neither | Media on the link | Slow disk |
|---|---|---|---|
| `office` | 1.6 / 6.8 (1.7 / 9.1) | 1.7 / 15 (1.9 / 13) | 2.1 / 7.7 (4.1 / 25) |
| `office_archive` | 1.8 / 6.0 (2.2 / 9.1) | 2.1 / 9.9 (2.4 / 18) | 3.6 / 11 (17 / 68) |
| `airport_wifi` | 1.0 / 2.9 (1.0 / 4.0) | 1.1 / 3.0 (1.1 / 8.8) | 1.0 / 3.2 (1.2 / 5.0) |
| `cellular` | 0.9 / 1.9 (0.9 / 2.8) | 1.0 / 2.2 (1.0 / 19) | 1.0 / 2.6 (1.0 / 3.6) |
| `starlink_camp` | 2.8 / 8.2 (3.0 / 14) | 2.8 / 9.4 (3.1 / 12) | 3.5 / 8.1 (7.7 / 21) |
| `vsat_ship` | 1.0 / 2.3 (1.0 / 2.3) | 1.4 / 4.8 (1.4 / 10) | 0.9 / 2.3 (1.0 / 2.3) |
| `iridium_hut` | 1.0 / 1.7 (1.0 / 2.3) | 1.0 / 1.7 (1.0 / 9.0) | 1.0 / 1.5 (1.0 / 2.7) |

## Phases

Seconds from the site's first packet, p50 / p90 / last. The first column precedes that.

| Link class | Before the first packet | First answer | Pushed | Documents held | Operations synced | Their files visible | Documents visible |
|---|---|---|---|---|---|---|---|
| `office` | 0.60 / 1.1 / 1.3 | 0.08 / 0.13 / 1.4 | 0.12 / 0.23 / 3.6 | 0.14 / 0.25 / 3.6 | 0.18 / 0.41 / 3.6 | 0.20 / 0.44 / 3.6 | 0.18 / 0.35 / 7.7 |
| `office_archive` | 0.67 / 1.1 / 1.3 | 0.08 / 0.14 / 0.47 | 0.14 / 0.27 / 1.1 | 0.15 / 0.30 / 1.1 | 0.21 / 0.49 / 1.8 | 0.24 / 0.53 / 1.8 | 0.18 / 0.43 / 1.4 |
| `airport_wifi` | 0.62 / 1.1 / 1.3 | 0.33 / 0.51 / 3.0 | 0.66 / 1.2 / 11 | 0.69 / 1.3 / 11 | 0.89 / 2.3 / 11 | 0.94 / 2.5 / 11 | 0.70 / 1.3 / 3.5 |
| `cellular` | 0.65 / 1.1 / 1.3 | 0.21 / 0.25 / 0.68 | 0.71 / 1.4 / 10 | 0.74 / 1.5 / 10 | 1.2 / 4.2 / 12 | 1.5 / 4.8 / 11 | 0.82 / 1.6 / 4.3 |
| `starlink_camp` | 0.34 / 0.89 / 1.2 | 0.22 / 0.33 / 1.2 | 0.40 / 0.75 / 3.9 | 0.44 / 0.86 / 4.1 | 0.69 / 1.4 / 6.6 | 0.70 / 1.4 / 6.6 | 0.60 / 1.1 / 3.0 |
| `vsat_ship` | 0.16 / 0.58 / 1.0 | 1.8 / 2.3 / 3.6 | 4.4 / 7.0 / 32 | 6.3 / 10 / 74 | 5.2 / 9.2 / 34 | 5.2 / 9.4 / 34 | 4.8 / 9.1 / 37 |
| `iridium_hut` | 0.61 / 1.1 / 1.3 | 2.1 / 2.5 / 4.2 | 4.0 / 6.8 / 74 | 4.1 / 7.0 / 74 | 6.2 / 20 / 74 | 7.0 / 23 / 74 | 4.4 / 7.5 / 16 |

## Shares of the time, up to p90

Percent of the work time of each class's fastest 90%. "Other" is time before a device noticed the link, and time with no measured cause.

| Link class | Computing | Sending | Receiving | Disk | Waiting: for a core | A round trip | Link queue, loss | The relay | A neighbour, a timer | Other |
|---|---|---|---|---|---|---|---|---|---|---|
| `office` | 10 | 13 | 19 | 12 | 10 | 33 | 2 | 0 | 0 | 0 |
| `office_archive` | 15 | 16 | 11 | 15 | 16 | 25 | 1 | 1 | 0 | 0 |
| `airport_wifi` | 2 | 11 | 29 | 3 | 2 | 37 | 12 | 0 | 0 | 4 |
| `cellular` | 1 | 16 | 62 | 1 | 1 | 10 | 8 | 0 | 0 | 1 |
| `starlink_camp` | 8 | 10 | 16 | 3 | 38 | 15 | 1 | 0 | 1 | 6 |
| `vsat_ship` | 4 | 4 | 2 | 2 | 49 | 25 | 2 | 0 | 9 | 2 |
| `iridium_hut` | 0 | 13 | 52 | 0 | 0 | 23 | 10 | 0 | 0 | 1 |

## Why the last were last

The worst 1% of each class by ratio to the floor.

| Link class | Syncs | Floors, median | Cause | Evidence |
|---|---|---|---|---|
| `office`, `office_archive` | 17, 4 | 15, 11 | A slower machine: the relay's | 20 of the 21 started while its cores were stolen. Without those 74 s, p99 is 6.3 and 7.7 floors. |
| `airport_wifi` | 32 | 3.9 | Waiting for a timer | A third of their time is the probe interval after a lost probe or answer. That explains 47 of the class's 285 misses. |
| `cellular` | 9 | 2.4 | The link's rate, and the relay's host | Receiving is 66%, and 4 started in those 74 s. |
| `starlink_camp` | 30 | 13 | A slower machine | 25 were on an overloaded host, and the wait for a core is 65%. |
| `vsat_ship` | 24 | 4.8 | Waiting for others | All ended with a document's upload beside media. A neighbour is 46%. |
| `iridium_hut` | 9 | 1.7 | More work | Sending and receiving are 78%. |

## Media time

| Link class | Judged | Of them unfinished | Floors: p50 | p90 |
|---|---|---|---|---|
| `office` | 514 | 0 | 1.27 (1.28) | 2.3 (2.7) |
| `office_archive` | 107 | 0 | 1.24 (1.30) | 2.3 (2.9) |
| `airport_wifi` | 874 | 1 | 1.12 (1.19) | 1.3 (1.5) |
| `cellular` | 253 | 0 | 1.12 (1.14) | 1.3 (1.4) |
| `starlink_camp` | 836 | 1 | **1.39** (1.30) | 3.7 (4.0) |
| `vsat_ship` | 634 | 2 | 1.08 (1.11) | 1.8 (1.9) |
| `iridium_hut` | 213 | 3 | 1.15 (1.30) | 1.5 (1.8) |

79% are within 1.5 floors, against 77%. The offices' regression with 122 daemons is absent.

## The relay

It used 1.6 of its 8 cores (before: 1.9) and 3.4 GB (2.4), for up to 5,100 connections. It refused nothing during the storm, and no sample showed a limit on its link.
Its profile is flat: the kernel 40%, of which wake-ups and switches 17; the UDP transport 10%; the runtime 10%; the allocator 7%; SQLite 6%; the block scheduler 6%; cryptography 2.4%.

It wrote 74 MB/s in 28,000 calls a second, as before. That is now explained: every 2 s it stored the whole prefix of each slow uploader's block in the index again. `34b75f00` changes that.

## What a site's daemons compute

With about a core for each device that syncs, the same code gives other results. These are single runs of 6 camps and of 2 ships on 8 cores of a busy machine, with short histories, under a profiler.

| | Floors p50 | Within the goal | Wait for a core | CPU per daemon |
|---|---|---|---|---|
| Camps | 2.2 | 42% | 13% | 125 ms in the first 0.5 s |
| Ships | 1.15 | 100% | 6% | 900 ms in the first 7 s |

So a ship's 8 daemons need about 7 CPU s in a sync of 4 s, which 2 shared cores cannot give, and one core each can. Sending and receiving packets is about a third of that, while the media crosses the local network, and merges are 7%.
In a camp no part exceeds a tenth: preparing SQLite statements, for the most part on new connections, is 8%.

`lan_host_count` now puts the sites on hosts of their own. A run that uses it measures devices as they are in the field, and cannot be compared with these two for camps and ships.
