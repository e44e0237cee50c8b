# Planted faults, new seeds and restored checks

## Open: three theft seeds fail

`gannet-sim --theft --seed` 2276000255, 2276017846 and 2276019821 report a live version that does not reach a new member. They are not traced, and may be a loss.
The first also fails with the check as it was before the changes below. In its trace all four honest devices copy a revived version after the removal.

## Runs

All 49 planted faults are caught. They were compiled in behind a run-time switch and run with the checkers of `mutations`, not by that program. One needs about 10,000 seeds, so its seed is pinned.

| Run | Count | Failures |
|---|---|---|
| Sessions, custody and directories, from seeds 2274000000, 2273000000 and 2271000000 | 100,000 each | 0 |
| Directories from 2275000000 | 20,000 | 0 |
| Theft from 2272000000, and from 2276000000 | 10,000, and over 20,000 | 0, and 3 |
| Fuzz targets, 60 s each from an empty corpus | 36 | 0 |
| Site seeds 2 to 6, and 7 with `--purge --purge-shared` | 6 | Seed 7, with the symptom of [merge3-15](bugs/merge3-15.md) and no lost row |

## Checks

| Check | Now | Planted fault |
|---|---|---|
| A compacted copy in the theft check | Counts only if the device wrote it to replace that root | An unverified copy fails the same 26 of 1,500 seeds as with no such exemption |
| A restore by the stolen device | Exempt only if no honest device has had its blocks since | A removed author's references keep no root: 5 of 2,500, and no exemption |
| Undecidable saves | Excuse only the records that their commit removed: 18,385 of 32,088 commits per 100,000 seeds. 8,683 records still end only in the history. | None of its own |
| A resolution in an open database | Checked by the simulation | Seed 26 |
| Conflicts at a site | Only in the shared files beside 0.2.0, and in purged paths on request ([checks-2](bugs/checks-2.md)) | `--plant DaemonConvergence` |
| Stale saves without access times, or of an open file | Expected failures: [known-B2](bugs/known-B2.md), [checks-1](bugs/checks-1.md) | The product fails |
| `plot_id` and `nest_id`, a flush without an acknowledgement, a false status 3, a blocked lookup, the fixture's plain names | Asserted | One each |
| The link sweep | Only seeds 256 and 330 of 400 may miss | A third miss |
| A summary without its cursor | Seed 15340 | That seed |

A Windows writer that shares deletion is asserted again, but that needs oplocks and has never run. With a damaged token the server no longer buffers 30 kB, by design (7fd0542).
Only scenario tests catch an `Ack` after a rejected segment (20,000 seeds miss it) and the blame for a mixed block (4,000 miss it).
