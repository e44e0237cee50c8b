# The main job after the second changes

The 122-daemon command of [the first comparison](field-season-after-first-changes.md), with `--keep-data` and seeds 4701 to 4703, on an otherwise idle virtual machine of 32 cores.
**Before** is `52c917c1`. **After** is `bfab8633` as it was before its last rebase, with [the shorter critical path](reconnect-critical-path.md) and the new sites, relay and checkout. They ran alternately, each with its own generator.

- **48% of the syncs meet the goal, against 40%.** Every class's median is better, on Wi-Fi barely. No class meets the goal at p99.
- **Only seed 4701 has valid timings.** In the other four runs the hypervisor took up to 37% of some 5 s.
- **Media in offices regressed,** to 13 floors with seed 4701, and **seed 4703 had 2 violations.** See [below](#the-media-regression).

## Three runs pooled

Each cell is before → after. Disk is the mean time that a sync spent there.

| Link class | Syncs | Unfinished | Work p50, ms | Floors p50 | p90 | Worst | Within the goal | Disk, ms | Media floors p50 |
|---|---|---|---|---|---|---|---|---|---|
| `office` | 146 → 147 | 0 → 0 | 314 → 242 | 4.74 → 3.66 | 28 → 18 | 61 → 60 | 36% → 44% | 351 → 255 | 1.30 → **1.63** |
| `office_archive` | 27 → 27 | 0 → 0 | 312 → 203 | 4.70 → 2.76 | 34 → 19 | 51 → 22 | 44% → 52% | 338 → 184 | 1.19 → 1.27 |
| `airport_wifi` | 196 → 202 | 0 → 0 | 742 → 693 | 1.83 → 1.78 | 8.1 → 5.5 | 86 → 19 | 48% → 50% | 280 → 187 | 1.20 → 1.24 |
| `cellular` | 53 → 55 | 0 → 0 | 868 → 606 | 2.38 → 1.75 | 4.8 → 4.8 | 18 → 16 | 38% → 51% | | 1.22 → 1.25 |
| `starlink_camp` | 191 → 196 | 0 → 0 | 1,054 → 612 | 6.06 → 3.75 | 20 → 18 | 302 → 36 | 23% → 31% | 579 → 452 | 1.19 → 1.18 |
| `vsat_ship` | 147 → 144 | 6 → 1 | 4,158 → 3,849 | 1.47 → 1.29 | 3.7 → 3.7 | ∞ → ∞ | 60% → 72% | 2,029 → 1,602 | Too few |
| `iridium_hut` | 51 → 53 | 1 → 0 | 5,428 → 4,026 | 2.26 → 1.56 | 5.0 → 3.0 | ∞ → 6.0 | 27% → 47% | | 1.30 → 1.94 |

| Seed | Within the goal | `office` floors p50 | Daemons' CPU, s | Relay CPU, s | Peak stolen time | Violations |
|---|---|---|---|---|---|---|
| 4701 | 40% → 51% | 4.58 → 3.04 | 411 → 385 | 38 → 32 | 0% → 0% | 0 → 0 |
| 4702 | 44% → 46% | 3.76 → 4.41 | 344 → 372 | 33 → 33 | 37% → 25% | 0 → 0 |
| 4703 | 35% → 47% | 5.47 → 3.84 | 405 → 381 | 43 → 37 | 20% → 11% | 0 → **2** |

The disk is still the largest cause in offices, camps and ships. An office spends 255 ms there, against 18 ms on tmpfs with the same emulated flushes.
So most of it is the one real disk that 122 daemons share, or the fsyncs that their common unwritten data forces. The two were not told apart. Do that first, with a file system per device.

## The media regression

With seed 4701 the offices' median was 13.4 floors, against 1.28, while their work time improved and thin links hardly changed.
With seed 4703, `device 41 in repository 146 lacks media/REC_000149.wav` after verification. The other violation's text was not kept.
With 42 daemons on another machine, neither appeared, with or without the streamed manifests.

The pattern suggests a limit on the relay's whole link. `ac10de74`, which came later, stops the relay from taking cut links for a full link.
**That is not confirmed.** Seeds 4701 and 4703 were repeated at `4a206a7c`, which has it. Both reached a timeout of 175 s before they wrote a record, where the six runs above took 125 to 169 s.
Their host was contended, and the phase that they were in is not known. So the regression and the violations are open. Repeat both seeds with a longer timeout, and keep the logs.

## Repeated at `42ab4277`

The same command, without LTO and with a longer timeout. The earlier commit was not run again.

| Seed | Valid timings (peak stolen time) | Violations | Within the goal | Office media floors, p50; p90 | Office work floors p50 |
|---|---|---|---|---|---|
| 4703 | No (30%) | 0 | 43% | 1.76; 13.7 | 6.52 |
| 4701 | No (21%) | 0 | 49% | 6.45; 28.3 | 4.93 |
| 4703 | Yes (1.4%) | 0 | 44% | 1.62; 16.6 | 3.20 |

**The media regression remains,** so `ac10de74` did not end it. Two clean runs of seed 4703 do not show that the violations are fixed, since their cause is unknown.
The relay's limit on requested uploads (`e649c367`) was [the cause](incoming-limit.md).
