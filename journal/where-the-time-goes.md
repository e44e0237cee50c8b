# Where the time goes

`workloads/field-season.toml` at full size, one run, at commit **`a7d9e747`**: release 0.4.0 with only the generator, the link profiles and the time accounting added.
Later gains are measured against it, as in [the second run](where-the-time-goes-second-run.md). `docs/fleet-benchmark.md` has the commands.

**57% of the storm's 12,217 syncs meet the goal** of 1.5 work floors plus 100 ms, which is meant for 99%. In first windows it is 46%.
**Only that second figure is right:** the generator [raised the floors of later windows](where-the-time-goes-second-run.md#the-floors-of-later-windows-were-too-high), so the ratios below are too low. The times are right.
Media takes 1.21 floors at the median and 9.1 at p99, against goals of 1.15 and 1.5. The relay is not the limit. In order of size:

1. **Flushes on the device.** A disk with 20 ms flushes takes an office from 1.7 floors to 4.1, a camp from 3.0 to 7.7, and a large working directory from 2.2 to 17.
2. **Work behind media.** It moves only the ships' median, from 1.0 to 1.4 floors, but it makes the tail on every thin link: p99 rises from 2 to 4 floors to 9 to 19.
3. **Camps** take 3.0 floors with neither. Part of that is this run's shared cores.
4. **Noticing the link** takes 0.6 s at the median before any time below starts. That is 2.4 times an office's whole sync.

## The question for many machines

How long do work and media take at full size, against the links' floors, and where does that time go? One machine cannot answer it.
The 14,000 homes hold 4.3 billion operations and 148 million working files, about 2.7 TB (`gannet-bench size`). A smaller scale also shrinks the busiest repositories and the relay's load.

## The run

14,000 daemons on 230 virtual machines of 2 cores, 4,000 repositories with 60 million operations, 9,302 document repositories, and one relay of 8 cores. UDP only, 840 s, no faults.
It cost 380 core-hours: 11 minutes of setup, 14 measured and 18 of verification. Processors differ by up to a factor of 2 between hosts, and their network adds at least 2 ms.

| Differs from the customer's job | Why |
|---|---|
| **Half of the media:** 16.8 GB in 4,373 files, and none for the 8,000 devices outside the storm | The relay had 24 GB for blocks, of which 16 were memory, and its network carries about 100 MB/s |
| A device checks out its smallest repositories, up to 15,000 files. The 200 of `office_archive` check out up to 300,000. | All of them would be 4.3 billion files, or 80 GB per host |
| 6,000 devices reconnect, twice on average. Of the other 8,000, 56 gave a sample, and the rest first synced in verification. | They arrive during the day |
| The 4 devices of a camp, and the 8 of a ship, share 2 cores with the link emulator and 55 mostly idle daemons | Cost |

**By the generator's own rule the run's timings are invalid:** 216 hosts passed 80% utilization, or 10% of stolen time, in some 5 s. The median host was 17% busy.
12% of the samples ran on a host in that state, and have their own column below. Without them, 59% meet the goal, and no median ratio moves by more than 5%. The ships' p99 rises to 9.7.
The relay's host lost 3 of its 8 cores to other tenants from 360 to 420 s. From 300 to 420 s the offices' median was 3.5 floors, against 2.0 before and 2.5 afterwards.

**It converges.** 112,359 histories of 13,938 devices were identical in each of 13,294 repositories, and every sync finished. 41,731 document directories had equal versions and no conflict copy,
and 19,160 copies of media had the right content. The slowest host, with 62 devices, gave its measurements, but was stopped before its verification ended.
So for its document repositories, it was not checked that the versions were the newest and the media complete. Its setup was late too, and 142 devices lacked a document at time 0, which their samples leave out.

The generator reported 51 violations, all of one kind and all its own fault: it expected some files of a checkout twice, since a sender had joined history and new operations in one segment (fixed in `175d1113`).
In each of those directories every expected file was correct, and the number of files matched the number of operations. The run was not repeated with that fix.

## Time and limit

The limit is the **work floor**: two round trips, plus the slower direction's bytes at the rate that the site's own link had then. The bytes are each operation's payload plus 100, and a `zstd -19` patch per document,
summed over the site. It gives the device's CPU and disk no time, and work the whole link. A ratio can be below 1, since the framing is smaller than that and a connection can outlast a gap.

| Storm | p50 | p90 | Last |
|---|---|---|---|
| A device's first work is done, s after time 0 | 304.2 | 546.8 | 645.7 |
| The limit: its arrival plus its floor | 302.2 | 544.8 | 629.0 |

Arrivals set those times, so the single syncs say more. Together they took 40,454 s, against floors of 31,044 s, and waited another 5,833 s for their first packets. Times are seconds from the site's first packet.

| Link class | Syncs | Floor: p50 / p90 / last | Work time: p50 / p90 / p99 / last | Floors: p50 / p99 | Within the goal |
|---|---|---|---|---|---|
| `office` | 1,677 | 0.11 / 0.22 / 0.62 | 0.26 / 0.92 / 2.3 / 4.6 | 2.2 / 23 | 56% |
| `office_archive` | 328 | 0.10 / 0.22 / 0.64 | 0.35 / 2.9 / 4.9 / 6.1 | 3.3 / 52 | 36% |
| `airport_wifi` | 3,124 | 1.0 / 3.2 / 13 | 1.1 / 3.1 / 7.5 / 20 | 1.1 / 5.9 | 79% |
| `cellular` | 892 | 1.6 / 5.4 / 16 | 1.5 / 4.8 / 14 / 22 | 1.0 / 4.5 | 86% |
| `starlink_camp` | 2,947 | 0.21 / 0.49 / 2.5 | 0.97 / 2.7 / 4.4 / 11 | 4.1 / 21 | 16% |
| `vsat_ship` | 2,366 | 4.7 / 11 / 31 | 6.3 / 12 / 48 / 143 | 1.4 / 6.6 | 60% |
| `iridium_hut` | 883 | 7.4 / 22 / 66 | 6.7 / 23 / 68 / 126 | 1.0 / 3.9 | 93% |

Each p99 is the plain percentile, also below 1,000 samples.

## Phases

Seconds, p50 / p90 / last. The first column precedes the others' start. Each phase counts the syncs that have it.

| Link class | Before the first packet | First answer | Pushed | Documents held | Operations synced | Their files visible | Documents visible |
|---|---|---|---|---|---|---|---|
| `office` | 0.63 / 1.1 / 1.3 | 0.08 / 0.12 / 0.48 | 0.13 / 0.26 / 1.5 | 0.16 / 0.32 / 1.5 | 0.22 / 0.51 / 4.6 | 0.29 / 0.89 / 4.6 | 0.29 / 1.2 / 3.1 |
| `office_archive` | 0.65 / 1.1 / 1.2 | 0.08 / 0.13 / 0.89 | 0.15 / 0.35 / 1.6 | 0.17 / 0.45 / 1.6 | 0.27 / 2.0 / 4.2 | 0.34 / 2.6 / 6.1 | 0.27 / 2.3 / 6.1 |
| `airport_wifi` | 0.61 / 1.1 / 1.3 | 0.33 / 0.52 / 1.9 | 0.73 / 1.5 / 10 | 0.75 / 1.6 / 12 | 1.0 / 2.9 / 12 | 1.2 / 3.0 / 12 | 0.98 / 2.4 / 20 |
| `cellular` | 0.60 / 1.1 / 1.2 | 0.21 / 0.26 / 0.59 | 0.84 / 2.3 / 8.0 | 0.86 / 2.3 / 8.8 | 1.4 / 4.6 / 18 | 1.6 / 5.3 / 18 | 1.1 / 2.5 / 22 |
| `starlink_camp` | 0.27 / 0.79 / 1.2 | 0.25 / 0.37 / 1.8 | 0.44 / 0.86 / 6.4 | 0.50 / 0.97 / 8.8 | 0.87 / 2.3 / 11 | 1.00 / 2.7 / 11 | 0.79 / 2.6 / 5.1 |
| `vsat_ship` | 0.11 / 0.57 / 0.98 | 2.1 / 2.6 / 6.6 | 4.5 / 8.0 / 67 | 6.2 / 10 / 143 | 5.7 / 10 / 67 | 5.7 / 11 / 68 | 4.8 / 7.4 / 34 |
| `iridium_hut` | 0.66 / 1.1 / 1.3 | 2.1 / 2.5 / 4.0 | 4.2 / 7.9 / 69 | 4.3 / 8.0 / 69 | 6.5 / 22 / 70 | 6.9 / 24 / 68 | 5.0 / 11 / 126 |

The long tail, from p90 to the last, is 1.1 to 11 times the p90 itself. On a ship it is 131 s.

## Shares of the time, up to p90

Percent of the work time of each class's fastest 90%, from the daemons' own accounts (`docs/time-shares.md`).

| Link class | Computing | Sending | Receiving | Disk | Waiting: for a core | A round trip | Link queue, loss | The relay | A neighbour, a timer | Unknown |
|---|---|---|---|---|---|---|---|---|---|---|
| `office` | 8 | 15 | 25 | 20 | 7 | 24 | 1 | 0 | 0 | 0 |
| `office_archive` | 8 | 15 | 12 | 42 | 10 | 12 | 0 | 0 | 0 | 0 |
| `airport_wifi` | 2 | 11 | 32 | 7 | 2 | 33 | 10 | 0 | 0 | 3 |
| `cellular` | 1 | 15 | 63 | 3 | 1 | 10 | 7 | 0 | 0 | 1 |
| `starlink_camp` | 7 | 10 | 15 | 18 | 30 | 11 | 1 | 0 | 1 | 6 |
| `vsat_ship` | 5 | 4 | 2 | 6 | 52 | 17 | 2 | 0 | 8 | 4 |
| `iridium_hut` | 0 | 12 | 54 | 1 | 0 | 24 | 9 | 0 | 0 | 1 |

- The accounts tell what a device did, and not what its last step depended on. "Sending" is mostly media: it is 1 to 5% without any on the link.
- The sites' wait for a core comes from devices that share 2 cores here, and would be smaller on real ones. It hides the causes that rank below it.
  Even without all of it, the median camp would take 2.6 floors. A ship's median is the same on busy and idle hosts, so there it overlaps other waits.
- "Unknown" includes the time until a site's other devices notice the link. This build could also start an account late on a fast link (fixed in `18331a7f`).

What each condition costs by itself, in floors: p50 / p99 (syncs). A third of the devices have the slow disk.

| Link class | Neither | Media on the link | Slow disk | Both | Overloaded host |
|---|---|---|---|---|---|
| `office` | 1.7 / 9.1 (723) | 1.9 / 13 (334) | 4.1 / 25 (370) | 5.2 / 30 (153) | 3.5 / 42 (97) |
| `office_archive` | 2.2 / 9.1 (144) | 2.4 / 18 (60) | 17 / 68 (60) | 17 / 62 (38) | 6.1 / 32 (26) |
| `airport_wifi` | 1.0 / 4.0 (1,395) | 1.1 / 8.8 (563) | 1.2 / 5.0 (658) | 1.2 / 13 (309) | 1.2 / 12 (199) |
| `cellular` | 0.9 / 2.8 (407) | 1.0 / 19 (165) | 1.0 / 3.6 (180) | 1.2 / 20 (91) | 1.0 / 4.5 (49) |
| `starlink_camp` | 3.0 / 14 (661) | 3.1 / 12 (1,113) | 7.7 / 21 (318) | 7.7 / 25 (560) | 6.4 / 26 (295) |
| `vsat_ship` | 1.0 / 2.3 (179) | 1.4 / 10 (852) | 1.0 / 2.3 (102) | 1.5 / 12 (426) | 1.4 / 3.4 (807) |
| `iridium_hut` | 1.0 / 2.3 (380) | 1.0 / 9.0 (179) | 1.0 / 2.7 (163) | 1.0 / 8.9 (108) | 1.0 / 2.3 (53) |

With a slow disk and no media, the disk is 60% of an office's time, 55% of a camp's, and 85% in `office_archive`, whose median sync checks out 177 small files.

## Media time

The floor is the work floor plus the whole site's media, so at a site it is generous to a device that has only a part of that. A sample is not judged if it was unfinished and the run left it under 1.5 floors.
A judged one that is unfinished counts as infinite.

| Link class | Judged | Of them unfinished | Not judged | Floor p50, s | Time: p50 / p90, s | Floors: p50 / p90 | Share sending or receiving |
|---|---|---|---|---|---|---|---|
| `office` | 516 | 0 | 0 | 0.67 | 1.1 / 3.3 | 1.28 / 2.7 | 82% |
| `office_archive` | 106 | 0 | 0 | 0.78 | 1.2 / 3.3 | 1.30 / 2.9 | 83% |
| `airport_wifi` | 869 | 3 | 47 | 11 | 13 / 57 | 1.19 / 1.5 | 83% |
| `cellular` | 250 | 0 | 19 | 18 | 21 / 72 | 1.14 / 1.4 | 92% |
| `starlink_camp` | 833 | 0 | 13 | 2.9 | 3.3 / 10 | 1.30 / 4.0 | 72% |
| `vsat_ship` | 604 | 6 | 135 | 85 | 65 / 179 | 1.11 / 1.9 | 73% |
| `iridium_hut` | 210 | 7 | 57 | 63 | 79 / 236 | 1.30 / 1.8 | 90% |

77% are within 1.5 floors. Of the worst 1% (33), 16 were unfinished at the end. Of the 12 worst that finished, all were on fast links and disk was the largest cause in 9.
One office spent 14.7 s unattributed on 449 kB, which was not examined. Only 41 samples finished in a later window than their first, so this run says little about resumption.

## The relay

| Mean over the run (highest minute) | |
|---|---|
| CPU | 1.9 of 8 cores (2.6), or 126 ms per window. 37% of it is in the kernel. |
| Sent; received | 18.5 MB/s (39); 13.3 MB/s (20). Blocks are 10.3 and 11.9 of that. |
| Operations sent; stored | 19,300 a second; 556 |
| Connections; memory | Up to 5,100, with 4,100 devices online; 2.4 GB |
| Its connections' time | Receiving 49%, a round trip 34%, sending 8%, link queue 7%, disk 2%, loss 1%, a core 0.2%, computing 0.03% |
| Its share of the devices' work time | At most 0.3% in any class |
| A batch of operations until durable | 2.9 ms on average, and at most 128 ms |
| Written, by `/proc/PID/io` | 76 MB/s (113), although two thirds of the blocks went to memory. That is about 18 times the new data for its disks, and was not examined. |

## Why the last were last

The worst 1% of each class by ratio to the floor. The worst 1% by time have floors of 1.1 to 5 times the median, and otherwise mostly the same causes.

| Link class | Syncs | Floors, median | Cause | Evidence |
|---|---|---|---|---|
| `office` | 17 | 26 | A slower machine | 13 have the slow disk, and 12 ended with a merged dataset. Disk is 41% of their time. |
| `office_archive` | 4 | 59 | A slower machine | All have the slow disk. Disk is 62%. |
| `airport_wifi` | 32 | 8.1 | Waiting behind media | 27 had media on the link, and 27 ended with a dataset's download |
| `cellular` | 9 | 6.1 | The same | 7 and 7 |
| `iridium_hut` | 9 | 6.9 | The same | 9 and 8 |
| `starlink_camp` | 30 | 24 | A slower machine, and waiting for others | 23 have the slow disk. A core is 31%, disk 24%, a neighbour 11%. |
| `vsat_ship` | 24 | 12 | Waiting behind media | All had media on the uplink, and 22 ended with the upload of a document. Sending is 73%. |

No fault was applied, and no host was lost. My first guess for the datasets was that a merge waited for another editor's upload. That is wrong: in only 1 of those 42 syncs did the relay get such an upload meanwhile.
The likely cause is that a merge asks for further versions once media requests are already out, and on a ship, that one device's document queues behind its neighbours' media. Neither was confirmed on the wire.

## What to change

| Finding | Machines were | So |
|---|---|---|
| Slow disks | Busy | Flush less: share flushes among files and repositories, and flush no cache |
| Thin links' tails | Waiting | Let documents, and all that a merge needs, overtake media that is already requested, also across a site's devices |
| Camps | Waiting, and busy | Measure them first with a core per device, then shorten the exchange with the leader |
| The first packet | Waiting for a timer | The wait is uniform up to 1.25 s, which is the probe interval |

## For the next run

- Give each device of a site its own core, or run the sites apart on larger hosts. Until then their `cpu_queue` is the benchmark's.
- One slow host cost 4 minutes of setup and 4 of verification, a sixth of the price. Choose time 0 without it, and merge with `--max-lost-hosts`.
- All hosts had pushed 304 s after the end, so `--push-seconds 360` is enough.
- The relay's network is the limit on media. The whole 34 GB needs that much space for blocks, and about 80 MB/s out at the peak.
