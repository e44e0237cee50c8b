# The main job after the first changes

`workloads/field-season.toml` with 122 daemons on one machine. **Before** is `175d1113` (release 0.4.0 with the generator and the time accounting), and **after** is `e4697946`.
Each ran three times, alternately, with seeds 3501 to 3503.

- **One run of `e4697946` had a violation**, which was [examined later](reconnect-critical-path.md#the-early-synced). The baseline had none.
- **The worst work time fell** by a factor of 2.8 to 4.2 in offices, on Wi-Fi, on cellular links and in camps. There, every run after is better than every run before. Unfinished syncs fell from 16 to 2.
- **No gain is shown in any median, or in the share within the goal:** 34% of 801 syncs before, and 34% of 820 after. The ranges of the runs overlap in every class.
- **Media in camps and offices, and the relay's memory, [regressed](#regressions).**

The samples are small: 8 to 68 syncs per class and run, so there is no p99, and a worst case is one sync.
The ratios cannot be compared with [the full-size run](where-the-time-goes.md), which was not repeated: windows here last 20 to 30 s, histories are short, and all devices share one disk.

## Command and hardware

An otherwise idle virtual machine with 32 AMD EPYC cores, 128 GiB and ext4 on a virtual disk. Its host has other tenants. Each commit used its own generator.

```sh
cargo build --release --locked -p gannet-cli -p gannet-bench
timeout -k 3 190 target/release/gannet-bench run workloads/field-season.toml --directory "$PWD/run$SEED" --skip-baseline --json \
    --set seed=$SEED --set scale=0.02 --set history_operation_count=1_500_000 --set relay_core_count=4 --set run_duration_s=70 \
    --set 'arrival_s=[0,15]' --set 'online_s=[20,30]' --set 'offline_s=[5,8]' \
    --set=group.later_{wifi,camp}.{,full_}device_count=1
target/release/gannet-bench pool --json run*/record.json
```

The two `later_*` groups have one device each, and are left out of the class tables.

Five of the six runs reached the 190 s timeout, after they had verified and printed their reports. The only remaining step is the removal of `data/`; the run with the violation skips it, and took 132 s.
So data of earlier runs stayed on the disk, which grew from 17 to 44 GB. Use `--keep-data` or a longer timeout next time.

## Three runs pooled

Each cell is before → after. An unfinished sync is infinite (∞). The goal is 1.5 work floors plus 100 ms.

| Link class | Syncs | Unfinished | Work p50, s | Worst, s | Floors p50 | Worst floors | Within the goal | Media samples | Media floors p50 |
|---|---|---|---|---|---|---|---|---|---|
| `office` | 141 → 144 | 0 → 0 | 0.30 → 0.27 | 20.1 → 6.5 | 4.76 → 4.40 | 298 → 100 | 38% → 38% | 78 → 78 | 1.20 → 1.25 |
| `office_archive` | 26 → 26 | 0 → 0 | 0.20 → 0.26 | 6.4 → 2.0 | 3.30 → 4.04 | 95 → 30 | 42% → 35% | 16 → 16 | 1.11 → 1.17 |
| `airport_wifi` | 196 → 195 | 0 → 0 | 0.93 → 0.85 | 19.0 → 6.5 | 2.06 → 2.04 | 41 → 19 | 42% → 44% | 73 → 71 | 1.23 → 1.22 |
| `cellular` | 58 → 60 | 0 → 0 | 0.61 → 0.75 | 15.8 → 3.7 | 1.69 → 1.73 | 45 → 8.6 | 52% → 47% | 16 → 16 | 1.19 → 1.13 |
| `starlink_camp` | 187 → 188 | 0 → 0 | 1.12 → 0.86 | 14.0 → 4.9 | 7.45 → 5.68 | 104 → 30 | 19% → 21% | 97 → 102 | 1.12 → 1.24 |
| `vsat_ship` | 146 → 158 | 10 → 1 | 6.41 → 5.17 | ∞ → ∞ | 2.27 → 1.75 | ∞ → ∞ | 25% → 31% | 7 → 8 | 0.14 → 0.16 |
| `iridium_hut` | 47 → 49 | 6 → 1 | 5.14 → 5.77 | ∞ → ∞ | 2.04 → 2.02 | ∞ → ∞ | 43% → 37% | 5 → 7 | 1.51 → 1.68 |

The media figures of ships and huts mean little: few of their transfers fit in 70 s, and a ship's floor covers its whole site.
The medians of camps and ships are better for every seed, but within the spread between seeds.

## Every run

| Seed | Violations | Relay CPU, s | Daemons' CPU, s | Relay peak RSS, MB | Wire, MB | Peak core utilization | Peak stolen time | Busiest generator thread |
|---|---|---|---|---|---|---|---|---|
| 3501 | 0 → **1** | 32.6 → 32.5 | 396 → 381 | 177 → 210 | 611 → 648 | 65% → 56% | 1.0% → 1.2% | 86% → 90% |
| 3502 | 0 → 0 | 35.3 → 40.1 | 461 → 471 | 192 → 229 | 723 → 778 | 71% → 52% | 1.2% → 5.0% | 82% → 84% |
| 3503 | 0 → 0 | 30.0 → 33.0 | 381 → 392 | 169 → 209 | 670 → 694 | 53% → 46% | 0.2% → 0.6% | 89% → 90% |

All six have `are_timings_valid` and no sync errors, but the generator's busiest thread was at or near its limit of 90%.

| Link class | Seed | Syncs | Work p50, ms | Worst, s (unfinished) | Floors p50 | Worst floors | Within the goal, % | Media floors p50 |
|---|---|---|---|---|---|---|---|---|
| `office` | 3501 | 51 → 52 | 215 → 204 | 10.0 → 4.7 | 2.73 → 2.97 | 141 → 64 | 49 → 48 | 1.22 → 1.29 |
| | 3502 | 47 → 48 | 527 → 353 | 20.1 → 6.5 | 8.50 → 5.49 | 298 → 100 | 28 → 27 | 1.20 → 1.24 |
| | 3503 | 43 → 44 | 296 → 287 | 11.9 → 1.9 | 4.76 → 4.58 | 170 → 32 | 35 → 36 | 1.17 → 1.23 |
| `office_archive` | 3501 | 9 → 9 | 171 → 264 | 6.4 → 2.0 | 2.83 → 4.04 | 95 → 30 | 56 → 44 | 1.12 → 1.23 |
| | 3502 | 8 → 8 | 237 → 413 | 6.0 → 1.7 | 3.70 → 5.64 | 90 → 26 | 13 → 25 | 1.11 → 1.12 |
| | 3503 | 9 → 9 | 168 → 225 | 4.0 → 1.3 | 2.51 → 3.47 | 61 → 20 | 56 → 33 | 1.11 → 1.19 |
| `airport_wifi` | 3501 | 64 → 63 | 946 → 846 | 14.7 → 6.5 | 2.30 → 2.14 | 37 → 12 | 44 → 41 | 1.19 → 1.22 |
| | 3502 | 66 → 65 | 882 → 920 | 13.8 → 6.4 | 1.94 → 1.93 | 29 → 19 | 42 → 46 | 1.23 → 1.22 |
| | 3503 | 66 → 67 | 890 → 800 | 19.0 → 3.8 | 2.19 → 2.04 | 41 → 12 | 41 → 43 | 1.28 → 1.30 |
| `cellular` | 3501 | 18 → 18 | 481 → 746 | 8.7 → 2.7 | 1.87 → 1.68 | 14 → 6.4 | 50 → 44 | 1.10 → 1.13 |
| | 3502 | 20 → 21 | 603 → 1,128 | 15.8 → 3.7 | 1.33 → 2.81 | 26 → 8.6 | 60 → 33 | 1.20 → 1.25 |
| | 3503 | 20 → 21 | 761 → 610 | 11.3 → 3.1 | 1.96 → 1.59 | 45 → 5.9 | 45 → 62 | 1.03 → 1.06 |
| `starlink_camp` | 3501 | 56 → 56 | 894 → 630 | 14.0 → 4.9 | 5.18 → 4.21 | 80 → 29 | 27 → 30 | 1.10 → 1.22 |
| | 3502 | 66 → 68 | 1,038 → 928 | 13.2 → 3.3 | 7.45 → 5.91 | 104 → 24 | 20 → 15 | 1.10 → 1.31 |
| | 3503 | 65 → 64 | 1,367 → 857 | 7.5 → 2.8 | 9.23 → 6.15 | 54 → 30 | 12 → 19 | 1.19 → 1.24 |
| `vsat_ship` | 3501 | 47 → 55 | 6,644 → 5,813 | ∞ (5) → 16.7 | 2.29 → 1.96 | ∞ → 3.9 | 13 → 20 | none → 0.02 |
| | 3502 | 46 → 48 | 8,817 → 5,754 | ∞ (4) → ∞ (1) | 3.32 → 2.24 | ∞ → ∞ | 13 → 10 | 0.14 → 0.16 |
| | 3503 | 53 → 55 | 5,594 → 4,541 | ∞ (1) → 9.5 | 1.63 → 1.51 | ∞ → 3.5 | 45 → 60 | none → none |
| `iridium_hut` | 3501 | 13 → 16 | 8,340 → 5,911 | ∞ (4) → 22.5 | 3.90 → 2.28 | ∞ → 8.8 | 38 → 38 | 1.51 → 1.68 |
| | 3502 | 16 → 16 | 4,952 → 3,542 | ∞ (2) → ∞ (1) | 1.68 → 1.60 | ∞ → ∞ | 44 → 38 | 1.42 → 1.36 |
| | 3503 | 18 → 17 | 4,473 → 5,773 | 13.6 → 13.6 | 1.56 → 1.85 | 4.6 → 4.9 | 44 → 35 | none → ∞ |

## The violation

With seed 3501 at `e4697946`: `device 112 reported a complete sync, but lacks part of 0 history segments and 8 later operations`.
By the order of the groups, device 112 is the first `iridium_hut`. The check is `check_sync` in `bench/gannet-bench/src/run/member.rs`.
It was the run's only violation, so the final verification found nothing missing or different.

The logs were not kept, and the run was not repeated. It is not known whether the daemon reported completion too early, or the generator assigned a report from the previous window to a new sample.
The gaps here are only 5 to 8 s. To examine it, run the command above with that seed: a run with a violation keeps its data.

## Regressions

No cause was examined.

| Figure | Before | After | Against the runs' spread |
|---|---|---|---|
| Media floors p50, `starlink_camp` | 1.10 to 1.19 | 1.22 to 1.31 | Outside |
| Media floors p50, `office` | 1.17 to 1.22 | 1.23 to 1.29 | Barely outside |
| Relay peak RSS, MB | 169 to 192 | 209 to 229 | Outside |
| Work p50, `office_archive`, ms | 168 to 237 | 225 to 413 | Overlapping, but worse for every seed |
| Wire bytes, MB | 611 to 723 | 648 to 778 | Overlapping, but 4 to 8% more for every seed. More syncs finished too. |
