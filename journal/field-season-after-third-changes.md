# The main job after the third changes

The 122-daemon command of [the first comparison](field-season-after-first-changes.md), with `arrival_s=[0,25]`, seeds 6101 to 6103 and its data on tmpfs, on an otherwise idle virtual machine of 32 cores, without LTO.
**Before** is `b7e5dc1f`, and **after** is `9bc294f7`. With no shared disk, the figures cannot be compared with the earlier entries'.

**79% of the syncs meet the goal, against 70%.** That is weak evidence: five of the six runs have invalid timings, from stolen time or the link emulator's thread, and the commits did not run alternately.
They did at first, but the script that summarized them could not read the newer record, so "after" was repeated on another machine. None of the nine runs had a violation.

Cells have one value per seed. Syncs that the end of the run cut short are left out.

| Link class | Floors p50: before | After | Worst: before | After | Media floors p50: before | After |
|---|---|---|---|---|---|---|
| `office` | 2.03, 1.91, 1.85 | 1.75, 1.80, 1.79 | 24, 7.6, 6.2 | 5.4, 6.1, 4.5 | 1.45, 1.22, 1.31 | 1.19, 1.12, 1.20 |
| `office_archive` | 1.63, 2.31, 2.33 | 1.73, 2.22, 1.33 | 8.8, 6.0, 4.3 | 6.9, 3.8, 6.0 | 1.49, 1.15, 1.16 | 1.25, 1.10, 1.11 |
| `airport_wifi` | 1.37, 1.51, 1.40 | 1.37, 1.33, 1.25 | 6.2, 9.1, 3.7 | 5.2, **24**, 5.8 | 1.28, 1.20, 1.26 | 1.21, 1.17, 1.21 |
| `cellular` | 1.21, 1.61, 1.33 | 1.31, 1.22, 1.26 | 1.8, 2.1, 2.8 | 2.2, 2.8, 3.3 | 1.30, 1.18, 1.06 | 1.11, 1.12, 1.22 |
| `starlink_camp` | 1.72, 2.04, 1.63 | 1.94, 1.75, 1.68 | 9.8, 18, 4.5 | 4.3, 4.4, 6.8 | 1.38, 1.27, 1.23 | 1.24, 1.28, 1.16 |
| `vsat_ship` | 1.35, 1.32, 1.70 | 1.32, 1.39, 1.20 | 2.6, 1.9, 3.4 | 2.0, 1.9, 2.2 | Too few | |
| `iridium_hut` | 1.54, 1.64, 1.59 | 1.22, 1.26, 1.67 | 5.2, 4.5, 3.8 | 5.6, **unfinished**, 3.3 | Too few | |

| Seed | Syncs | Within the goal | Daemons' CPU, s |
|---|---|---|---|
| 6101 | 271 → 271 | 73% → 74% | 388 → 427 |
| 6102 | 275 → 274 | 70% → 83% | 503 → 520 |
| 6103 | 262 → 257 | 68% → 80% | 557 → 565 |

**Not examined:** with seed 6102, one Wi-Fi sync took 24 floors and one hut's did not finish. With seed 6103, the end of the run cut 8 more syncs of ships short. The worst cellular sync is worse for every seed.
