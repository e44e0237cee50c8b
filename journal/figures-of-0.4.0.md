# Figures before release 0.5.0

These are of earlier commits, with their commands. `docs/performance.md` has the current ones.

[Benchmarks](../docs/benchmarks.md) has the method. Unless a section says otherwise, commit `fe27278` ("Now") and release 0.2.0 ran in turn, three times each, with the same seeds
and valid timings. The machine was an idle 32-core AMD EPYC Linux virtual machine, divided by `taskset` into four partitions of 8 cores that ran at once and shared one disk.
Links are emulated. Every `gannet-bench run` also has `--skip-baseline --set relay_core_count=2 --set seed=N`, with seeds 101 to 103 unless stated.
Figures of `308c63e` are from idle virtual machines of 8 cores, one per seed (401 to 403 unless stated), on which the compared commits ran in turn.
"0.1.0" is commit `1cadf4d`, and "Baseline" is `e62f9c8`, the first working commit. "0.2.0" is commit `5bd0b94`: that release's code, with a generator that counts CPU time.
`field-day.toml`, `storm.toml`, `catch-up.toml` and `dataset.toml` are the customer's workload files, which are not in this repository.

## The main job at full size

`workloads/field-season.toml` [on 230 hosts of 2 cores](../docs/fleet-benchmark.md#the-main-job-at-full-size): 14,000 real daemons with working directories, 60 million operations and 17 GB of media.
It is one run of commit `b7e5dc1f` with two later corrections of the relay. Its timings are invalid by the generator's rule, since hosts were overloaded for some seconds. Every device converged.

The table has each device's first window. The goal is 1.5 floors plus 100 ms for 99%, and **every group misses it**. In all, 55% meet it.

| Group | Syncs | Floors: median | p99 | Within the goal |
|---|---|---|---|---|
| `office` | 1,000 | 2.1 | 13 | 64% |
| `office_archive` | 200 | 2.7 | 12 | 43% |
| `airport_wifi` | 1,400 | 1.2 | 3.0 | 87% |
| `cellular` | 400 | 1.0 | 2.2 | 97% |
| `starlink_camp` | 1,400 | 4.3 | 12 | 4% |
| `vsat_ship` | 1,200 | 1.6 | 3.9 | 45% |
| `iridium_hut` | 400 | 1.0 | 1.7 | 97% |

The 4 devices of a camp and the 8 of a ship share their host's 2 cores, and wait for them 38% and 49% of the time. The offices' p99 is from 74 s in which the relay's host lost half its cores.
`journal/where-the-time-goes-second-run.md` has the times, the phases and the causes.

## Edited documents on real daemons

`gannet-bench run field-day.toml --set scale=0.25 --set run_duration_s=200`, at commit `308c63e`. It pools the nine of seeds 401 to 412 for which 0.2.0 also gave valid timings. Work time runs until edited files are held and visible.
The goal is 1.5 floors plus 100 ms at p99, and **every group misses it**. A group this small has its worst sample, or nearly, as its p99. 0.2.0 is in parentheses.

| Group | Samples | Median s | p99 s | Median floors | p99 floors | Within the goal | Wire bytes over the floor's |
|---|---|---|---|---|---|---|---|
| `office` | 203 | 0.11 (0.15) | 0.31 (1.1) | 1.5 (1.9) | 3.6 (17.9) | 96% (67%) | 1.2 (1.2) |
| `airport_wifi`, TCP only | 91 | 0.91 (0.95) | 3.3 (3.2) | 1.5 (1.5) | 9.2 (5.2) | 66% (64%) | 1.0 (1.1) |
| `campus_proxy`, HTTPS | 63 | 0.40 (0.65) | 1.0 (1.2) | 2.5 (3.7) | 3.5 (6.4) | 22% (3%) | 1.1 (1.1) |
| `starlink_camp` | 122 | 0.26 (0.40) | 1.1 (1.7) | 1.8 (2.7) | 9.8 (12.2) | 64% (26%) | 4.5 (4.2) |
| `vsat_ship` | 236 | 3.6 (5.9) | 9.1 (15.8) | 1.3 (2.0) | 3.1 (3.3) | 88% (8%) | 1.4 (2.2) |
| `iridium_hut` | 90 | 3.0 (3.3) | 19 (19) | 1.1 (1.2) | 1.8 (2.1) | 94% (90%) | 1.2 (1.2) |
| `narrowband_hut` | 40 | 24 (50) | 37 (84) | 1.2 (2.6) | 1.7 (4.5) | 78% (3%) | 2.2 (3.3) |

No sample over UDP exceeds 3 floors plus 1 s, against 9 in 0.2.0. Over TCP 2 do, against 1. A daemon sent its first packet within 2.1 s of the link's return at p99, and no run had a violation.

### CPU time

The goal is half of 0.2.0's CPU time, and both the relay and the daemons **miss** it. `gannet-bench run workloads/daemon-storm.toml` connects 120 real daemons within 45 s.

| CPU seconds | `308c63e` | 0.2.0 |
|---|---|---|
| `field-day.toml`, all daemons: sum of the nine runs above, and range | 567, 43–78 | 1,067, 83–141 |
| Its relay | 59.6, 5.5–9.0 | 73.5, 6.9–9.7 |
| `daemon-storm.toml`, all daemons | 66, 58, 55 | 112, 106, 84 |
| Its relay | 4.7, 3.9, 3.7 | 7.1, 5.7, 5.1 |

Both commits' first `daemon-storm.toml` runs have invalid timings.

## Beside other systems

`gannet-bench shapes --only catch-up,reconnect,capacity --repeats 1` at `308c63e`, and the customer's scripts for git 2.47.3 (protocol 0, its faster one), Hypercore 11.43.2 and Automerge 0.12.0
on the same three machines. Cells are seconds. A reconnect has 8 repositories and a round trip of 600 ms.

| | Gannet | git | Hypercore | Automerge | Lead over the best |
|---|---|---|---|---|---|
| Reconnect, 90 operations up and 500 down | 1.38, 1.26, 1.24 | 2.59, 2.53, 2.55 | 3.80, 3.85, 3.78 | | 1.87–2.05 |
| Unchanged reconnect | 0.66, 0.62, 0.62 | 1.24, 1.23, 1.23 | 1.84, 1.85, 1.82 | | 1.87–1.98 |
| Catch-up of 300,000 operations | 0.85, 1.51, 0.94 | 21, 47, 18 | 34, 88, 34 | 3.5, 5.5, 4.0 | 3.6–4.3 |

The goal is a lead of 2, which four of the six reconnects narrowly **miss**. Gannet's reconnects use UDP. Over TCP an unchanged one takes as long as git's.

## The storm

`gannet-bench run storm.toml --set scale=0.1 --set 'arrival_s=[0,60]' --set full_device_count=4`: 600 devices at the full storm's arrival rate, and 6 million operations.
All but 24 devices are simulated, so the times are lower bounds. Cells are the worst sample of each seed, in floors.
Offices, camps and ships **miss** the goal of 1.5, and most cells are worse than in 0.1.0.

| Group | `308c63e` | 0.1.0 | Baseline |
|---|---|---|---|
| `office` | 1.90, 2.62, 1.99 | 1.51, 2.67, 1.37 | 2.44, 4.53, 2.94 |
| `airport_wifi` | 1.16, 1.28, 1.24 | 1.03, 1.28, 1.03 | 1.51, 1.66, 1.46 |
| `starlink_camp` | 1.72, 2.17, 1.93 | 1.30, 2.62, 1.27 | 2.16, 3.40, 1.94 |
| `vsat_ship` | 1.62, 1.59, 1.65 | 1.58, 1.63, 1.58 | 2.02, 2.08, 2.50 |
| `iridium_hut` | 0.97, 0.97, 0.99 | 0.93, 0.95, 0.97 | 1.25, 1.40, 1.34 |
| `photo_upload` | 0.98, 1.13, 1.19 | 0.91, 1.18, 1.25 | 1.29, 1.60, 1.41 |
| Relay CPU seconds | 23, 25, 29 | 21, 24, 26 | 25, 29, 28 |

With `--set site_lan=true --set full_device_count=0`, the floor counts each operation once per site. These runs are of a later commit, and had all 32 cores.

| | Ships | Camps |
|---|---|---|
| Worst sync, s | 9.4, 10.6, 9.2 | 0.95, 0.86, 0.83 |
| The same without a LAN, at `fe27278` | 52 to 56 | 0.7 to 0.9 |
| Median floors | 1.20, 1.23, 1.28 | 2.1, 1.7, 1.9 |
| Worst floors | 1.91, 1.72, 1.63 | 3.0, 2.9, 2.9 |
| Wire bytes over the floor's | 0.94, 0.96, 0.96 | 3.3, 3.4, 3.4 |

The goals for ships are 10 s or 1.5 floors, whichever is more, and 1.3 times the floor's bytes. All 45 ships meet them: the sync of 10.6 s has a floor of 9.4 s.

Ships of real daemons meet both goals on a smaller workload: the `vsat_ship` group alone, as 10 ships of 8 daemons with `site_lan`, 100 repositories, 600,000 operations and arrivals within 120 s.
At commit `bee4b5d`, on an idle 8-core machine with seeds 121, 122, 124 and 125, the worst syncs took 8.5, 6.8, 5.8 and 8.7 s. The worst floors were 1.31 to 1.50, and the bytes 1.00 to 1.22 times the floor's.
One ship of 32 daemons (`gannet-bench run workloads/large-site.toml`, 32 idle cores) took 12.5, 13.9 and 11.9 s. That is 1.38, 1.56 and 1.29 floors, with 1.24, 1.95 and 1.18 times the bytes,
so one seed **misses** both goals. Each daemon used 1.1 to 1.8 CPU s.

## One edit

`gannet-bench shapes --only edits --repeats 1 --seed N --document-bytes SIZE`, with git 2.47.3, rsync 3.5.0 and Syncthing 1.19.2. Bytes of the larger direction beyond an unchanged sync,
medians of three seeds. UDP is counted on the link, with headers and redundancy. 0.2.0 is in parentheses.
The current UDP figures are from a later commit on a loaded machine: medians of 12 edits at 170 kB, and two edits at 11 MB.

| Edit | Gannet, TCP | Gannet, UDP | git's thin pack | rsync | Syncthing |
|---|---|---|---|---|---|
| 5 rows appended to a 170 kB CSV file | 742 (754) | 978 (1,404) | 480 | 1,493 | 19,590 |
| 10 rows changed in an 11 MB CSV file | 904 (917) | 1,272, 1,440 (1,784) | 941 | 19,967 | 639,106 |
| The same in 400 MB: 0.2.0, seed 2 only | (969) | (1,613) | 10,823 | 198,632 | 1,286,151 |
| 20 rows inserted into a 170 kB database | 2,072 (2,082) | 2,530 (3,263) | 2,027 | 13,527 | 97,104 |
| The same into 11 MB | 2,461 (2,470) | 3,327, 3,967 (3,529) | 2,905 | 72,123 | 1,703,369 |
| The same into 400 MB: 0.2.0, seed 2 only | (2,096) | (3,031) | 11,705 | 359,109 | 2,701,930 |

A push takes 1.03 to 1.05 round trips of 600 ms over UDP, and 2.04 to 2.06 over TCP.
The worst excess over git is 289 bytes over TCP, in 24 edits. Over UDP the median is 400 to 600 bytes, depending on the edit, and 60 of 64 edits of 20 kB to 11 MB are within the goal of 1 kB.
The other four **miss** it by up to 116 bytes. Under load, the difference between two syncs varies by several hundred bytes.

## Catch-up, reconnects and large files

`gannet-bench shapes --only catch-up,reconnect,capacity,bulk --file-bytes 1000000000 --repeats 1`. The three rows of round trips with 500 repositories are from `679f6452`, which ran in turn with 0.3.0 and not with 0.2.0. Such a sync takes 70 to 100 ms longer than in 0.3.0.

| | Now | 0.2.0 |
|---|---|---|
| Catch-up of 300,000 operations (21.8 MB), s | 0.83, 0.95, 1.03 | 0.85, 0.79, 0.99 |
| Unchanged sync of 8 repositories, round trips over UDP | 1.03–1.09 | 1.02–1.03 |
| The same with 500 repositories | 1.36–1.44 | 1.30–1.33 |
| Its bytes over TCP, for 8 and for 500 repositories | 585, 563 | 601, 563 |
| 90 operations up and 500 down, round trips over UDP | 2.07–2.16 | 2.08–2.10 |
| The same with 500 repositories | 2.84–2.96 | 2.73–2.77 |
| The same over TCP | 3.45–3.47 | 3.30–3.32 |
| Unchanged syncs per relay CPU-second | 1,335, 1,398, 1,384 | 1,329, 1,478, 1,399 |
| Commit of an incompressible 1 GB file, s | 1.59, 1.59, 1.68 | 1.59, 1.51, 1.52 |
| Its clone into a directory on loopback, MB/s | 478, 463, 456 | 421, 495, 448 |

`gannet-bench run catch-up.toml --set run_duration_s=42` ends before the satellite device returns. `dataset.toml` ran at a tenth of its size, with its link cut and its kill moved to fit:
`--stop-after-files --set 'group.holder.file_bytes=[200000000,200000000]' --set fault.1.at_s=15 --set fault.1.duration_s=2 --set fault.2.at_s=22 --set fault.2.duration_s=1`.

| | `308c63e` | 0.1.0 | Baseline |
|---|---|---|---|
| `returning_fast`, 300,000 operations in 50 repositories, s. Two runs **miss** the goal of 2, and all are slower than 0.1.0. | 4.2, 3.1, 1.8 | 3.9, 1.6, 1.5 | 2.6, 3.1, 2.0 |
| p99 of simulated `background` syncs, ms | 72, 110, 52 | 79, 63, 51 | 119, 70, 54 |
| The same for full devices | 199, 247, 126 | 195, 104, 93 | 332, 162, 134 |
| 2 GB from 8 intermittent peers, 3 of them corrupt, s | 33.1, 28.3, 26.4 | 28.8, 29.2, 27.5 | 30.8, 29.0, 27.3 |

## Working directories

A device on 2 cores of an idle AMD EPYC machine, with ext4, at `1c148353`. Single runs. `journal/checkout-and-storage.md` has the inputs and other sizes.

| | Result | Goal |
|---|---|---|
| Catch-up of 300,000 operations into 155,000 files, by `sync` and by a daemon. `cp -r` of the result takes 7 s | 31 s and 33 s | 20 s: **missed** |
| A received rename of a directory of 100,000 files | 2.7 s | 3 s |
| Bytes written and kept per byte of a clone of photographs (counted on a loaded machine, as are the flushes) | 1.03 and 1.01 | 1.1 |
| Flushes of a small `sync` with 1 and 8 repositories, median of 15 | 6 and 14 | 6, and 8: **missed** |
| A daemon's flushes until a small update is visible, with 1 and 8 repositories | 2 and 3 | |

## Documents and the status page

These were measured at earlier commits after 0.2.0, and not repeated at `fe27278`.

| Case | Result | Command or source |
|---|---|---|
| 20 rows reach an open 400 MB database (2 idle cores, 15 updates) | Median 0.12 s and at worst 0.22 s, against 9.5 s in 0.2.0. The goal is 0.5 s. | `taskset -c 0,1 scripts/measure-database-update.py GANNET 400` |
| A changed number or 30 appended rows in a 1.3 MB `.xlsx` or `.ods` | 0.14% to 0.50% of the file; 0.2.0 sends all of it. New text in a LibreOffice `.xlsx` costs 0.44% at 1 MB and 1.8% at 26 kB. The goal is 10%. | `journal/compressed-documents.md` |
| A screen of the page appears (`49c5d7c`, 8 idle cores, worst of 5 loads in a new tab) | 144 ms with 500 repositories, 284 ms with 100,000 files. The goal is 300 ms. | `cargo test --release -p gannet-cli --test process -- --ignored --nocapture --test-threads 1 status_page::scale` |
| The daemon while the page is open | 0.67% and 0.10% of a core | The same |

[Merging](../docs/merging.md) has the cost of a merge.

## Time estimates

The goal is that every estimate from 5 s on is within 20% or 3 s of the truth. It is **missed**, most of all over TCP and HTTPS.
Cells are the estimates in range on the page and in `sync`, for 14 kinds of transfer on three links, with a debug build of `7af4f9e` on 32 loaded cores.

| Protocol | One direction | Both directions | The upload's own time during a download |
|---|---|---|---|
| UDP, two runs | 98%, 98% | 96%, 96% | 92%, 86% |
| UDP, at a load average above 200 | 84% | 78% | 62% |
| TCP | 91% | 62% | 44% |
| HTTPS | 91% | 48% | 46% |

In the first row, both directions have 99% on the two faster links and 91% at 40 kbit/s.

```sh
GANNET_TRANSPORT=udp GANNET_TEST_LINKS='3000/800/550/0/130 384/160/750/1/90 40/40/1200/0/150' \
  cargo test -p gannet-cli --test process -- --ignored --nocapture measure_estimates
```

## Transport

`GANNET_LINK=auto,8,22,1500 cargo test -p gannet-cli --test process measure_pushes -- --ignored --nocapture`: each device pushes 16 kB over one shared link
of 22 kbit/s with a 1.5 s round trip, as its first contact. Cells are seconds, and IP bytes in both directions over the payload, on a loaded 32-core machine.
The current figures are ranges of three runs. The other columns are single runs with 0.2.0.

| Devices | Floor | Default (UDP) | The same in 0.2.0 | TCP | A plain TCP transfer |
|---|---|---|---|---|---|
| 1 | 8.8 | 8.8–9.2, 1.39–1.41 | 9.1, 1.53 | | 9.3, 1.17 |
| 4 | 26 | 34, 1.55–1.57 | 34, 1.63 | 31, 1.31 | 30, 1.22 |
| 8 | 50 | 64, 1.57–1.59 | 67, 1.68 | 59, 1.35 | 57, 1.25 |
| 32 | 189 | 259–270, 1.66–1.74 | 297, 2.00 | | 209, 1.19 |

The goal is 1.5 times the payload and 977 bytes of handshake, which is 1.59 in this table. 32 devices **miss** it.

`GANNET_SWEEP_SEEDS=4000 cargo test -p gannet-transport --lib every_sync_on -- --nocapture` runs the UDP flow in virtual time, with 1 to 32 devices, 2 kbit/s to 100 Mbit/s and queues of 10 to 160 packets.
At least 18 of the 4,000 links **miss** the goal of twice the floor's time, 1.5 times its bytes and no timeout. The worst are 4.44 floors and 1.64 times the bytes.
That slowest link exceeds the test's bound of 3 floors, which ends the run early. The default run has 400 links, and passes.

Over UDP a daemon uses 0.37 MB a day when idle, 2.5 MB while its link is down and 2.8 MB while the relay is stopped (`measure_traffic_of_a_daemon` in the process suite).

### Links that change

`GANNET_CASES="certus,up,auto,1 certus,up,cubic,1" cargo test --release -p gannet-cli --test process measure_syncs_on_link -- --ignored --nocapture` runs `sync --wait` and plain TCP on a link profile.
Cells are the time over the floor, which counts no headers, for two seeds. A transfer is 30 s of the link's rate, or 15 s beside cubic. Gannet ran on 4 idle cores, and TCP on a loaded machine.

| Link | Gannet | The better of the kernel's BBR and cubic |
|---|---|---|
| VSAT beside a cubic flow, download | 1.35, 1.85 | 2.07, 2.07 |
| 10% loss, download | 1.11, 1.08 | 1.08, 1.10 |
| A delay of 30 to 90 ms each way, download | 1.08, 1.06 | 1.06, 1.08 |
| Certus, upload | 1.11, 1.07 | 1.03, 1.07 |
| VSAT behind a policer, upload | 1.09, 1.08 | 1.11, 1.08 |
| VSAT with bandwidth on demand, upload | 1.55, 1.32 | 1.14, 1.14 |

Where UDP is dropped or throttled, the second and later syncs take TCP's time. `journal/congestion-control.md` and `journal/remembered-networks.md` have the other cases and the misses.

### Many repositories, crowded sites and networks without UDP

These ran with the transport of `b928562`, each on 4 to 6 idle cores, with valid timings and no violation.

`gannet-bench shapes --only many-repositories --repeats 3`: medians of IP bytes in both directions, the changes included, and of wall time in round trips of 600 ms.

| Changed of 1,000 repositories | 0 | 1 | 2 | 3 |
|---|---|---|---|---|
| Push | 1,872, 1.6 | 2,600, 1.6 | 3,377, 1.6 | 3,908, 1.6 |
| Fetch | 1,871, 1.5 | 3,122, 2.6 | 3,604, 2.6 | 4,284, 2.7 |

The link takes 1 round trip, or 2 for a fetch. Local work adds 0.3 to 0.4 s, so wall time **misses** those goals. At about 0.3 kB per change, a fetch from three repositories **misses** the goal of 3 kB beyond the changes.

Simulated and real devices of `workloads/unchanged-repositories.toml`, and `workloads/crowded-sites.toml` with `full_device_count=0`. Cells are ranges over seeds 311 to 313. Every group **misses** 1.5 floors at its worst.

| Group | Median floors | Worst floors | Within 1.5 floors |
|---|---|---|---|
| 300 to 1,000 repositories at 22 kbit/s | 1.26–1.27 | 1.50–1.64 | 93–100% |
| The same, four devices at 128 kbit/s | 1.22–1.32 | 1.72–1.90 | 72–85% |
| Twelve devices at 256 kbit/s | 1.17–1.41 | 1.76, 2.79, unfinished | 57–78% |
| The same while they upload media | 1.47–1.57 | Unfinished | 38–56% |

The airport, proxy and Iridium groups of `field-day.toml` alone, with `--set scale=0.4 --set run_duration_s=330 --set 'online_s=[20,30]'` and the baseline.
Cells are the worst work time and its limit, 1.25 times the worst plain transfer plus 100 ms, in seconds.

| Group | Samples | Seed 310 | 311 | 312 |
|---|---|---|---|---|
| `airport_wifi`, TCP only | 175 | 2.82, 2.90 | 3.11, 4.97 | 3.09, 4.72 |
| `campus_proxy`, HTTPS | 106 | 0.60, 0.71 | 0.83, 1.38 | 0.74, 1.11 |

## Many machines

`workloads/fleet-storm.toml` [on 30 hosts](../docs/fleet-benchmark.md) of 4 cores, with a relay and a mirror, over UDP: 300 daemons with site LANs arrive within 60 s
(`scale=0.05`, `repository_count=12000`, `run_duration_s=150`, one `offline` device). Commit `308c63e`, seeds 171 to 173 pooled, without faults and with one relay killed at 30 s.
No run had a violation, and three of the six have invalid timings. Each ran on its own virtual machines, whose speeds differ by up to a factor of two. Cells are the median and p99 of work time in seconds.

| Group | No fault | Its p99 floors | Within the goal | One relay killed |
|---|---|---|---|---|
| `office` | 0.16, 1.1 | 9.8 | 85% | 0.17, 0.81 |
| `airport_wifi` | 0.81, 3.7 | 2.1 | 94% | 0.81, 3.3 |
| `starlink_camp` | 0.40, 1.7 | 11.4 | 21% | 0.41, 1.3 |
| `vsat_ship` | 6.0, 10.2 | 2.6 | 53% | 5.6, 12.3 |
| `iridium_hut` | 5.0, 21 | 2.1 | 87% | 5.0, 21 |
| `photo_upload` | 53, 74 | 1.1 | 100% | 56, 81 |

All groups but the last **miss** 1.5 floors plus 100 ms at p99. Losing a relay adds less than the permitted 25% or 1 s to each p99.

The whole workload ran at `145e7db` with seed 161 on 498 hosts of one core: 14,000 daemons and 12 million operations, with a relay and a mirror of 8 cores.
The faults were two partitions of 30 s, power loss on the relay and on 50 hosts, and the mirror's replacement by an empty one, which was refilled in 3 minutes.
All 12,610 measured syncs finished in their first window, and each relay stayed below 2.6 GB of memory. **The run did not verify completely.** Three hosts were lost with their unpushed work,
and one pushed after the others' last sync. Of 15,897 repositories, 121 differed, each with a member on that host. No run on 1,000 hosts has been verified.

## Relay

These are from [`gannet-relay-load`](../docs/relay-load.md) on virtual machines with 32 AMD EPYC cores, built without LTO. Unless a row says otherwise, each is one run with at most 6% steal time; those marked † are medians of three on an earlier build. [Running a relay](../docs/relay.md#size) has the memory.

| Scenario | Case | Result |
|---|---|---|
| `tenfold-storm`, 8 cores | 60,000 daemons in ten minutes, 40,000 repositories, 8 million operations, 55 GB of traffic | 4.8 cores at the peak, 8.9 GB, 42 CPU ms per reconnect with its updates |
| The same for five minutes, half of them with 10 to 12% steal time | A sync over its floor; the time in which it waits only for the relay | 1.4 at p50 and 2.1 at p99; 14 ms at p99 |
| `overloaded-cores` with half of its daemons in 30 s, 1 core | 133 reconnects a second, which is 1.9 times what it serves | An office's push takes 0.13 s at p50 and 16 s at p99, and its sync 11 s at p50. A reconnect takes 14 CPU ms. |
| `idle-connections`, 8 cores | 140,000 idle daemons; from SIGKILL until half and all are synced again | 5.8 GB and 0.6 cores; 11 s and 30 s |
| `small-syncs` | An unchanged sync of 7 repositories; one with a push | 0.39; 0.89 CPU ms |
| The same, 2 cores † | With 4,000; 40,000 repositories, once each is in memory | 0.56; 0.52 CPU ms, in 0.17; 1.4 GB |
| `catch-ups` † | Sending segments of one operation, with the handshakes | 15 CPU s per GB |
| `fan-out`, 14,000 subscribers | One commit | 0.07 CPU ms per subscriber |
| `uploads`, `downloads` | Content over 64 UDP connections | 4.8 and 5.0 CPU s per GB |
| The same | A small sync beside 500 uploads; beside 500 downloads | 26 ms; 16 ms at p99 |
| `mirror-refill`, to tmpfs | Content over one connection: TCP on loopback; UDP through a proxy without delay; with 80 ms | 844; 515; 341 MB/s |
| `slow-disk` | 1,000 uploaders, a disk of 100 MB/s and a budget of 8 GiB | 85 MB/s in 850 MB |
| `cold-disk` | A sync that needs no disk, beside 200 that read it at 3,000 IOPS | 42 ms at p99 |
| `full-link`, three runs | A push; a pull of 150 kB, both at 30 ms | 53 to 57 ms; 111 to 114 ms at p99 |
| `full-incoming-link` | The same | 185 ms; 183 ms at p99 |
| `busy-members` | A small sync beside busy repositories that fill both cores; beside busy devices | 73 ms; 85 ms at p99 |
| `mirror-restart` † | Until the mirror has compared 4,000; 40,000 repositories | 1.0 s; 2.3 s |
| The same † | From SIGKILL until 3,000 idle daemons are synced again | 1.9 s |

A sync of 8 repositories, per CPU-second of the server, on one machine at the same time (`gannet-bench shapes --only capacity`, and the scripts [above](#beside-other-systems)):

| | Gannet | git | Hypercore |
|---|---|---|---|
| 90 operations up and 500 down | 386 | 3.4 | 16 |
| Unchanged | 1,043 | 33 | 92 |

Extrapolated from a store of 59 million operations and 30 million blocks (`cargo run --release -p gannet-store --example measure_store`):

| | 80 TB | Ten times the fleet, on one relay |
|---|---|---|
| Blocks, at 256 KiB | 305 million | 3 billion |
| Block index, with the manifests of [sealed packs](../docs/specification/sealed-packs.md#figures) | 110 GB | 1.1 TB |
| The interior pages of its block rows, about 1% | 0.2 GB | 2 GB |
| Sealed packs, at least | 1.2 million | 12 million |
| History log and index | 21 GB and 0.4 GB | 210 GB and 4 GB |
| One scrub of the volumes, per 100 MB/s | 9 days | 93 days |

The memory that the process needs and its start time do not depend on these sizes. A lookup stays at about one disk read while the interior pages are in the page cache, so the index belongs on an SSD.
Ingest on an SSD is above the 950 blocks a second of a 2 Gbit/s link, and a relay writes to all its volumes at once.

1,000 appends of 40 bytes (`gannet-bench shapes --only appends`) add 1.02 MB to the relay and 1.11 MB to a device, beside write-ahead logs, which **misses** the goal of 1 MB.
A device that missed them fetches 215 kB, and a new clone 1.24 times the compressed file.

`journal/figures-of-0.1.0.md` has the measurements that were not repeated since: the storm at full scale, the 20 GB dataset, commands, library calls and other systems.
