# Where the time goes: a bucket, a mirror and faults

## The questions for many machines

A relay with a bucket and a mirror has only met faults with 56 devices and a twelfth of the history.
At full size, does every device converge after the relay is killed, its machine is replaced, the bucket stops, a tenth of the hosts is cut off and some lose power? What does the slowest 1% wait during each?
And before the faults, how do the times compare with [the first](where-the-time-goes.md) and [the second run](where-the-time-goes-second-run.md)?

One run answers that on the earlier runs' hosts, early enough to fix what it finds. A second has the final code, and gives camps and ships a core per device.

## The third run

Commit `6283c9bc`, on 230 hosts of 2 cores, with the seed and the media of the earlier runs, for 1,140 s. The relay and the mirror had 8 cores and a memory budget of 8 GiB, which is half of the workload's by mistake.
Every device has both as remotes. It cost 390 core-hours.

**It converged:** 104,861 histories were compared, with no violation. One host was removed before time 0 because its setup was three times as slow, and 16 were stopped before their verification ended, to save cost.
What a relay had acknowledged to those, and what the 5 hosts that lost power had committed, was checked on the others: 9,757 saves.

**Its times are worse than the second run's, and invalid.** The median host lost 9.5% of its time to other tenants, against 1.7%, and the relay and the mirror each lost 1 to 4 of their 8 cores throughout. 46% of first windows met the goal, against 55%.

| Link class | First windows | Work time, s: p50 | p99 | Floors: p50 | p99 | Within the goal | Waiting for a core |
|---|---|---|---|---|---|---|---|
| `office` | 974 | 0.30 | 2.6 | 2.7 | 20 | 41% | 16% |
| `office_archive` | 199 | 0.35 | 1.8 | 3.6 | 14 | 27% | 23% |
| `airport_wifi` | 1,364 | 1.3 | 7.1 | 1.3 | 3.2 | 79% | 4% |
| `cellular` | 393 | 1.9 | 15 | 1.0 | 2.6 | 92% | 2% |
| `starlink_camp` | 1,372 | 1.1 | 6.1 | 5.2 | 30 | 1% | 48% |
| `vsat_ship` | 1,160 | 7.1 | 21 | 1.6 | 3.9 | 38% | 58% |
| `iridium_hut` | 391 | 9.8 | 51 | 1.0 | 2.0 | 96% | 0% |

The mirror is a second cause. A daemon with two relays [gets no updates](streams-and-updates.md), and answers each change with an exchange on each relay: each served 846,000 in the first 400 s.
On one machine, with about 80 daemons and two seeds, the mirror raised the daemons' CPU time by 12% and 14%, and the offices' median from 1.56 and 1.66 floors to 1.72 and 1.96.

| Fault | Syncs in progress | Unfinished | Floors: p50 | p99 | Media floors: p50 | Media unfinished |
|---|---|---|---|---|---|---|
| None | 9,023 | 0 | 1.9 | 19 | 1.3 | 27 |
| The relay is killed | 734 | 0 | 2.0 | 18 | 1.4 | 27 |
| 5 hosts lose power | 407 | 0 | 1.6 | 15 | 1.4 | 29 |
| The bucket stops | 1,187 | 1 | 1.8 | 22 | 1.3 | 33 |
| 23 hosts are cut off for 50 s | 1,420 | 1 | 2.4 | 288 | 1.4 | 35 |
| The relay's machine is gone | 957 | 1 | 2.0 | 12 | 1.6 | 39 |
| An empty relay rebuilds, for 266 s | 3,354 | 1 | 3.1 | 38 | 1.8 | 73 |

The unfinished sync is the same one in four rows.

### What it found

| Finding | Evidence | Outcome |
|---|---|---|
| With a mirror, thin links upload media more than once | Ships sent 1.4 times the second run's bytes per saved byte. 26 media samples of ships and huts from before the faults never finished, against 5. | Partly fixed in `11acc1b8`. Two ships on one machine still send 1.67 wire bytes per byte to a pair, against 1.37 to one relay. |
| Once one relay takes all uploads, fast links wait behind thin ones | Offices' media took 10 floors at the median, against 1.7 | Thin links held every permit of the halved budget. [The order of permits](relay-limits.md) changed. |
| A ship's push can wait for a relay that is rebuilding, although the mirror answers | Two pushes took 97 and 157 s | Such a relay keeps no turn (`865c1f3e`). The 157 s were not reproduced. |
| The rebuilding relay ends connections with protocol errors | 128 in 175 s | Not reproduced, and absent from the fourth run |
| The first upload of the history waits for one request at a time | 335 s for 18.7 GB | Eight at once: 96 s in the fourth run |

## The fourth run

Commit `a9bc2f69`, with the same seed and faults, and a memory budget of 16 GiB. Camps and ships had 30 hosts of 8 cores, and the other devices 158 of 2. One host was replaced during the setup, since it lost half its time to other tenants.

### A third of the storm was missing

While the hosts waited for that replacement, the fast ones repeated their syncs for five minutes. On 22 of the 30 hosts of sites, the generator's UDP forwarder then ended, and with it every path to the relays.
Its associations last 120 s, so it most likely ran out of its 20,000 descriptors, and it returned on that error. It now drops the datagram instead. Nothing reported the failure, and I saw it only in the records, when neither time nor budget allowed another run.

So 1,912 of the storm's 6,000 devices were offline for the whole measured phase. They are left out of the tables, the relays had two thirds of the storm's devices, and the others received fewer changes.
**The ratios are therefore lower than a whole storm's would be.** The 7 hosts of sites that gave samples were those with the slowest setup, and half of their syncs ran while they were overloaded.
The 22 hosts were killed and resumed for the final check, which the others postponed by 150 s.

**It converged.** All 188 hosts verified, and 112,902 histories were compared with no violation. That includes 39,018 saves of the 5 hosts that lost power and of those 22. The run cost 475 core-hours.

The timings are invalid by the generator's rule. The median host was 20% busy and lost 3.7% of its time. The relay used up to 2.4 of its 8 cores, and lost up to 2.4 more.

### Beside the first run

These are first windows. The first run recorded ratios only over all windows, [whose floors were too high](where-the-time-goes-second-run.md#the-floors-of-later-windows-were-too-high), so its cells flatter it. The first two runs had one relay and no bucket.
Cells are floors at p50 / p99, and the share within the goal.

| Link class | First run, 0.4.0, all windows | Second | Third | Fourth |
|---|---|---|---|---|
| `office` | 2.2 / 23, 56% | 2.1 / 13, 64% | 2.7 / 20, 41% | 2.1 / 7.4, 71% |
| `office_archive` | 3.3 / 52, 36% | 2.7 / 12, 43% | 3.6 / 14, 27% | 2.7 / 8.2, 50% |
| `airport_wifi` | 1.1 / 5.9, 79% | 1.2 / 3.0, 87% | 1.3 / 3.2, 79% | 1.2 / 2.6, 88% |
| `cellular` | 1.0 / 4.5, 86% | 1.0 / 2.2, 97% | 1.0 / 2.6, 92% | 1.0 / 2.5, 95% |
| `starlink_camp` | 4.1 / 21, 16% | 4.3 / 12, 4% | 5.2 / 30, 1% | 3.3 / 15, 19% |
| `vsat_ship` | 1.4 / 6.6, 60% | 1.6 / 3.9, 45% | 1.6 / 3.9, 38% | 1.6 / 4.2, 43% |
| `iridium_hut` | 1.0 / 3.9, 93% | 1.0 / 1.7, 97% | 1.0 / 2.0, 96% | 1.0 / 1.9, 97% |
| All first windows | 46% | 55% | 46% | 60% |

The 60% weights each class by its whole number of devices. The plain share, 74%, is higher only because most camps and ships are missing. The machines differed between the runs, and that alone moved the third by as much as the code did.

### Time and limit

The limit is the work floor, counted as in the first run. The last device's first work was done 616 s after time 0, and its arrival plus its floor gives 617 s. Times are seconds.

| Link class | First windows | Floor p50 | Work time: p50 | p90 | p99 | Last |
|---|---|---|---|---|---|---|
| `office` | 974 | 0.09 | 0.21 | 0.41 | 0.88 | 4.0 |
| `office_archive` | 195 | 0.08 | 0.24 | 0.49 | 0.73 | 0.82 |
| `airport_wifi` | 1,365 | 0.92 | 1.1 | 2.7 | 4.9 | 9.7 |
| `cellular` | 391 | 1.8 | 1.8 | 6.0 | 12 | 17 |
| `starlink_camp` | 324 | 0.19 | 0.65 | 1.5 | 3.8 | 5.1 |
| `vsat_ship` | 280 | 3.6 | 7.2 | 12 | 64 | 72 |
| `iridium_hut` | 389 | 8.1 | 8.3 | 23 | 54 | 58 |

The remaining tables have all 5,595 syncs that started in the first 600 s.

### Phases

Seconds from the site's first packet, p50 / p90 / last. The first column precedes that, and is half the second run's, since a device probes two relays.

| Link class | Before the first packet | First answer | Pushed | Documents held | Operations synced | Their files visible | Documents visible |
|---|---|---|---|---|---|---|---|
| `office` | 0.31 / 0.82 / 1.2 | 0.08 / 0.12 / 0.68 | 0.13 / 0.23 / 0.99 | 0.14 / 0.24 / 1.00 | 0.18 / 0.38 / 4.0 | 0.20 / 0.41 / 4.0 | 0.17 / 0.34 / 1.1 |
| `office_archive` | 0.34 / 0.85 / 1.2 | 0.08 / 0.13 / 0.33 | 0.13 / 0.24 / 0.49 | 0.14 / 0.25 / 0.50 | 0.20 / 0.44 / 0.72 | 0.22 / 0.46 / 0.82 | 0.19 / 0.41 / 0.52 |
| `airport_wifi` | 0.31 / 0.77 / 1.2 | 0.34 / 0.52 / 1.5 | 0.65 / 1.2 / 9.7 | 0.68 / 1.2 / 9.7 | 0.86 / 2.3 / 9.7 | 0.98 / 2.5 / 9.7 | 0.63 / 1.0 / 2.2 |
| `cellular` | 0.33 / 0.80 / 1.2 | 0.21 / 0.25 / 0.66 | 0.73 / 1.5 / 13 | 0.75 / 1.6 / 13 | 1.3 / 5.1 / 17 | 1.6 / 6.1 / 17 | 0.65 / 1.3 / 1.8 |
| `starlink_camp` | 0.09 / 0.29 / 0.70 | 0.18 / 0.35 / 0.65 | 0.33 / 0.83 / 4.0 | 0.36 / 0.94 / 4.2 | 0.52 / 1.3 / 4.0 | 0.57 / 1.4 / 4.8 | 0.43 / 1.2 / 5.1 |
| `vsat_ship` | 0.03 / 0.18 / 0.42 | 1.7 / 2.1 / 3.1 | 4.8 / 11 / 72 | 6.6 / 12 / 72 | 5.5 / 12 / 72 | 5.8 / 12 / 72 | 4.1 / 12 / 23 |
| `iridium_hut` | 0.33 / 0.78 / 1.2 | 2.1 / 2.5 / 5.6 | 4.1 / 6.8 / 37 | 4.2 / 6.9 / 37 | 5.9 / 20 / 58 | 7.0 / 22 / 58 | 3.7 / 5.6 / 16 |

### Shares of the time, up to p90

Percent of the work time of each class's fastest 90%. "Other" is mostly the probe's round trip, which [the accounts lack with two relays](../docs/time-shares.md#limits).

| Link class | Computing | Sending | Receiving | Disk | Waiting: for a core | A round trip | Link queue, loss | The relay | A neighbour, a timer | Other |
|---|---|---|---|---|---|---|---|---|---|---|
| `office` | 11 | 13 | 17 | 12 | 12 | 17 | 1 | 0 | 0 | 18 |
| `office_archive` | 15 | 12 | 10 | 16 | 18 | 13 | 1 | 0 | 0 | 16 |
| `airport_wifi` | 2 | 9 | 30 | 3 | 2 | 26 | 14 | 0 | 0 | 14 |
| `cellular` | 1 | 15 | 65 | 1 | 1 | 3 | 8 | 0 | 0 | 6 |
| `starlink_camp` | 11 | 11 | 16 | 10 | 18 | 17 | 3 | 0 | 1 | 13 |
| `vsat_ship` | 5 | 4 | 2 | 6 | 22 | 41 | 10 | 0 | 7 | 2 |
| `iridium_hut` | 0 | 11 | 52 | 0 | 0 | 18 | 12 | 0 | 0 | 6 |

### Why the last were last

The worst 1% of each class by ratio to the floor.

| Link class | Syncs | Floors, median | Cause | Evidence |
|---|---|---|---|---|
| `office`, `office_archive` | 13, 3 | 8.8, 8.2 | A slower machine | 12 of the 16 were on an overloaded host |
| `airport_wifi` | 21 | 3.2 | The link | Sending, receiving and round trips are a fifth each, and 13 had a slow disk |
| `cellular` | 6 | 2.9 | More work | Sending and receiving are 70% |
| `starlink_camp` | 5 | 15 | A slower machine | All were on an overloaded host, and the wait for a core is 67% |
| `vsat_ship` | 5 | 4.6 | Waiting behind media | All had media on the link. Sending is 39%, and round trips 24%. |
| `iridium_hut` | 6 | 2.2 | More work | Receiving is 78% |

### Faults

`docs/performance.md` has the table. No sync was left unfinished. The worst during the cut are those of the hosts that were cut off, and last as long as it did.
The rebuild is the only fault that slows the devices that it does not hit: the rebuilding relay holds a request for up to 5 s, and it restores 75 MB/s through one log writer.
Offices' media no longer suffers from it. Six media samples of ships and huts from before the faults never finished, so some bytes still cross a thin link twice with a mirror.

## What stands in the way of 1.5 floors at p99

| Class | Obstacle | Measurement |
|---|---|---|
| Offices | The goal is 235 ms for a floor of 90. The probe and the handshake take 80 ms, and the device's flushes and computing are in no floor. | With no slow disk, no media and a healthy host, the median is 1.7 floors and p99 6.1. A disk with 20 ms flushes makes the median 2.4. |
| Camps | Four devices agree on a leader, and store and check out what it forwards, within a floor of 190 ms | 2.0 to 2.2 floors at the median on a healthy host, and 3.2 with a slow disk. [Alone, a camp takes 101 ms longer](camps-and-bad-links.md) than one device. |
| Ships | Work shares a link of 512 kbit/s with the media of eight devices, and the floor gives work the whole link | On a healthy host, p99 is 2.0 floors without media and 4.2 with it. Waits of a minute probably come from [an overestimate of the shared link](unsteady-links.md#a-ships-sync-made-no-progress), whose fix was found too late to be measured. |
| Wi-Fi, cellular, huts | One lost packet or probe, or a drop of the link's rate, exceeds half a floor | The medians are 1.0 to 1.2, and [the transport alone](camps-and-bad-links.md) meets the goal in 97% to 99% of later syncs |
| All, with a mirror | Each change costs an exchange with both relays | The third run's figures above |
