# The final code against 0.4.0, on every interface

0.5.0 rewrote the working directory, the store and the transport, and each part had been measured only on the inputs that it was meant to speed up.
`scripts/measure-interfaces.py` ([cases](../docs/benchmarks.md#interfaces)) runs the same seeded inputs through any binary. Both commits were `--release` builds, and ran in turn on an idle 32-core AMD EPYC virtual machine.

**The large cases that were the goals take half the time or less. Most others are slower, commonly by 10% to 30%.** In the final pass, 58 of 102 wall times, 53 of 94 CPU times and 76 of 94 memory figures are regressions,
which means a median over 10% higher and above 0.4.0's worst run. Every answer was right. With three runs each, some of these marks are noise, but not their direction.

| Faster | 0.4.0 | `a9bc2f69` |
|---|---|---|
| 300,000 operations into a working directory, by `sync`; by a daemon. Both **miss** 20 s, for [these reasons](checkout-and-storage.md#what-stands-in-the-way) | 50.6 s; 56.6 s | 23.2 s; 25.5 s |
| A received rename of 5,000 files | 5.84 s | 0.52 s |
| A merge of a 20 MB table | 2.02 s | 0.40 s |

## Fixed

These counts are from a loaded machine.

| Regression | Cause | Fix | 0.4.0 | Before | After |
|---|---|---|---|---|---|
| System calls of two daemons for one save, beside 30,000 inline files | The digests' cursor was stored only with a new large file or after 64 segments. Until then each pass read all 889 index pages that the import had changed. | The three [feed](change-feed.md) cursors count changed index pages as visits. The wants' and the status's had the same gap, by reading. | 2,466 | 6,711 | 2,680 |
| Its CPU ms at the sender; the receiver | | | 4.2; 2.6 | 7.8; 6.0 | 5.6; 4.2 |
| Million instructions of a first commit of 20,000 files | One query for a removed record per new file (171) | Skipped while that table is empty | 3,643 | 3,973 | 3,736 |
| | Sorting every file's ancestors for each flush (96) | Only the first of adjacent siblings is listed (20) | | | |

## Not fixed, worst first

The counts and profiles in the second column are of builds near `6283c9bc`, on a loaded machine.

| Regression in the final pass | What stands in the way |
|---|---|
| A relay that took 1 GB: CPU 3.6 to 5.1 s | [Sealing](sealed-content.md) reads and writes the content again, which a bucket and a rebuild need. Its RSS of 295 MB, against 62, [was fixed afterwards](relay-memory-of-sealing.md). |
| Wall time of media: a push of 150 files 1.3 to 4.1 s and their clone 1.5 to 2.9 s; for 1 GB, `cat` 1.8 to 4.4 s, `compact` 0.5 to 1.3 s and `restore` 1.1 to 1.7 s | The relays seal on the disk that all cases share. With each case alone (the last table), only `compact` is a regression in the device's CPU time. Pushes and clones then take 19% to 33% longer at the median, and the other steps at most 17%. Sealing is the likely cause, but no run had the relay on its own disk. `cat` writes to tmpfs, and its doubled CPU time also appeared in one 0.4.0 run of each pass. Three more runs of the media cases on a loaded machine did not reproduce it: `cat` took 2.85, 2.58 and 2.52 CPU s in 0.4.0, and 2.31, 2.52 and 2.80 in `a9bc2f69`. The commit of 150 files took 1.25, 1.39 and 1.03, against 1.13, 1.17 and 1.21. Both binaries have the same profile: BLAKE3 is 21% to 24%, followed by the kernel's copies in `cat` and by chunking in the commit. What doubled the time in the full pass is still unknown. |
| 300 repositories, unchanged `sync --all`: 1.07 to 1.53 s, and 47 to 64 MB | Only 16 stay open, so each directory's state is opened twice, as in 0.4.0. That schema grew from 8 to 22 objects. Of 58 million added instructions for 60 repositories, 41 are SQLite's parser, and the reads of a young log went from 39 to 74. One pass for both commit and checkout would save the second opening, which is 10% of the instructions, but would delay the first flight. No schema statement runs at a current version, and the 138 connections (0.4.0: 131) are 120 for the states and 18 for the device's databases. Loading their schemas takes 77 million instructions for 42, and only fewer tables or fewer openings would reduce that. **Tried and not shipped** ([the patch](shared-keyring.patch)): an evicted worker passes its keyring to the report. That took 336 million instructions for 392 (0.4.0: 327), but the CPU time of 300 repositories fell only from 1,037 to 1,003 ms, which is noise. |
| Commands on five files: up to 13 ms more, and 2 to 7 MB | The binary grew from 58 to 77 MB, with 71,000 relocations for 51,000: `--version` has 642 page faults for 527. The growth is spread over all crates and their generic code. The block index's schema grew from 34 to 68 objects, which each connection parses. An unchanged sync takes 18.2 million instructions for 13.9, and 3.0 of the added 4.3 are that parser. Separate databases for the relay's tables would need a migration. |
| `verify` of 100,000 files: 0.75 to 1.05 s | It now also compares the status with its full computation, which reads every record and tree entry once more. For 5,000 files, that check is 64 of the 75 million added instructions (255 to 329). It detects a wrong feed cursor, so it stays. |
| First commit of 100,000 files: 4.7 to 5.9 s, CPU 5.6 to 6.4 s | It compresses each file of 1 to 4 KiB once more, to decide whether it becomes a block, so that a later save does not wait for the import. That is 14% of the instructions. **Tried and rejected:** skipping the compression if the entropy of the byte histogram predicts under 1 KiB. For 5,000 files, it took 877 million instructions for 984 (0.4.0: 840). But the estimate is no upper bound: zstd needs 269 bytes for 1,024 random bytes of two values, for an estimate of 165. It could therefore leave files inline that now become blocks. The code and its failing test are on the branch `timing-entropy-estimate`. |
| A daemon's CPU per save: 8.7 to 10.9 ms at the sender, and 9.0 to 12.2 at the receiver | No single cause showed in the profile, apart from the cursor above. |
| A relay's start (9 to 13 ms), its RSS in a bare catch-up (27 to 86 MB), that catch-up (0.88 to 0.99 s), edits of a database and a table, pushes of many files, the clone's RSS, the page's queries | Not profiled. |

## Wrong guesses and limits of the method

- The relay's doubled CPU time and 260 MB first appeared under a download, and looked like a cache of served blocks. They came as well with no download: sealing had started meanwhile.
- The first pass spent 90 s of each run on deleting its files, which `--keep-data` now avoids.
- Running cases at once makes a pass take 2 minutes, and lets one case's writes slow another's flushes. 0.4.0's `syncfs` and 0.5.0's sealing both do that.
- The Rust library was timed only through the Python binding. Kotlin, cold caches and real JPEG files were not timed.

## All runs

A cell has 0.4.0's runs, an arrow, and the newer commit's, in the order of the seeds. Bold marks a regression. The steps of `shapes` name their units, and are on bare repositories.

### The final pass: `a9bc2f69`, seeds 811 to 813

| Case | Step | wall_ms | cpu_ms | rss_mb | value |
|---|---|---|---|---|---|
| tiny | id | **5.71 4.99 5.85 → 7.58 7.26 7.44** | **5.36 4.71 5.43 → 7.15 6.88 6.89** | **11 11 11 → 13 13 12** |  |
| tiny | init | 23.4 18.9 22.9 → 25.8 24.9 23.7 | **15.8 11.8 14.8 → 17 16.3 16.3** | **17 17 17 → 20 20 20** |  |
| tiny | commit | **33.1 30 32.7 → 37.2 40.8 39.9** | **26.1 22.3 23.7 → 28.4 30.9 29.4** | **23 23 23 → 28 28 28** |  |
| tiny | push | **26 24.6 29.2 → 32.2 34.1 32.3** | **23.9 22.8 25.6 → 28 31.7 28.6** | **31 31 31 → 37 37 37** |  |
| tiny | clone | **54.1 49.2 58.1 → 66.8 69.2 63.8** | **38.8 34.6 38 → 45.5 49.1 44.8** | **32 32 32 → 38 38 38** |  |
| tiny | commit_edit | **16.3 13.7 14.2 → 15.8 19.4 18** | **13.8 12.1 12.6 → 13.5 16.3 14.6** | **21 21 21 → 25 25 25** |  |
| tiny | push_edit | **19.3 17.7 20.7 → 22.2 25 21.6** | **19.2 17.5 20.7 → 21.9 24.2 21.3** | **31 31 31 → 36 36 36** |  |
| tiny | pull_edit | **27.6 27.2 29.2 → 35.1 40.3 33.4** | **24.5 23 26 → 29.5 34.1 28.9** | **32 32 32 → 38 38 38** |  |
| tiny | sync_unchanged | **21.3 18.2 20.3 → 25.4 26.1 25.2** | **19.3 17.4 19.2 → 22.8 23.7 23.2** | **31 31 31 → 37 37 37** |  |
| tiny | status | **14 11.8 13 → 15.3 15.4 14.9** | **13.5 11.2 12.6 → 14.9 14.4 13.4** | **24 24 24 → 28 28 28** |  |
| tiny | log | 7.63 8.74 8.43 → 8.68 9.03 8.75 | **7.23 7.25 7.91 → 8.29 8.57 8.02** | **16 16 16 → 19 19 19** |  |
| tiny | ls | **9.32 8.86 8.66 → 11.4 11.3 11.4** | **8.62 8.17 8.04 → 10.8 10.2 10.8** | **18 18 18 → 21 21 21** |  |
| tiny | cat | 9.73 9.64 9.94 → 10.7 11 9.93 | 8.5 8.94 8.18 → 9.11 9.77 8.59 | **17 17 17 → 19 19 19** |  |
| tiny | merge | 43.9 41.8 42.7 → 40.4 41.7 37.1 | 37.1 35 35.2 → 32.1 36 32.6 | **34 34 34 → 41 41 41** |  |
| tiny | restore | **20.6 16.7 17.1 → 20.8 24.9 22.8** | 18 14.4 14.8 → 17.6 20.3 18 | **23 23 23 → 27 27 27** |  |
| tiny | verify | **14.3 11.1 11.9 → 17.6 19.1 15.2** | **13.8 10.4 11.2 → 16.5 17.9 14.2** | **22 22 22 → 28 28 28** |  |
| tiny | compact | **17.6 15.5 18.2 → 20.3 22.8 20.9** | **15.3 13.3 15.3 → 17.3 18.6 16.9** | **22 22 22 → 26 26 26** |  |
| tiny | tag | 26.3 27.5 25.1 | 23.1 22.4 20.9 | 31 31 31 |  |
| tiny | export | 19.4 20.6 18 | 16.2 15.1 14.4 | 24 24 24 |  |
| tiny | gateway_list | 1.32 1.59 1.15 |  |  |  |
| tiny | gateway_get | 2.8 3.43 2.71 |  |  |  |
| tiny | gateway_put | 18.9 18.4 16.3 |  |  |  |
| daemon | start | **15.5 15.7 17.7 → 20 20.1 20.1** | **15.9 16.2 19.2 → 23.2 21.3 22.5** | **32 33 32 → 39 38 39** |  |
| daemon | save_to_visible | 416 415 418 → 420 421 423 |  |  |  |
| daemon | save_receiver |  | **9.01 8.88 10.8 → 12.2 12.9 12** | **37 36 37 → 43 43 44** |  |
| daemon | save_sender |  | **8.71 8.14 10.5 → 10.2 10.9 11.3** | **37 36 37 → 42 43 42** |  |
| daemon | page_first_status | **16.2 16 16.6 → 16.4 61.7 18.1** |  |  |  |
| daemon | page_status | **10.2 9.95 10.3 → 11.9 11.3 10.2** |  |  |  |
| daemon | page_files | **12.1 10.6 11.1 → 13.7 12.6 12.2** |  |  |  |
| daemon | page_history | 10.8 10.4 10.6 → 13 11.4 11 |  |  |  |
| idle | relay |  | **0.437 0.441 0.491 → 0.6 0.628 0.594** | **21 22 22 → 27 27 26** |  |
| idle | daemon |  | 0.544 0.582 0.667 → 0.662 0.696 0.553 | **33 33 33 → 39 38 39** |  |
| relay | first_start | **26.1 26 29 → 35.3 37.2 35.5** | **15.2 14.2 17.4 → 21.2 24 22.4** | **17 17 18 → 22 22 22** |  |
| relay | restart | **9.21 8.96 10.8 → 13 13.6 11.3** | **6.62 7.48 8.53 → 10.3 11.9 9.88** | **17 17 17 → 21 21 21** |  |
| relay | unchanged_sync |  | **0.717 0.66 0.783 → 0.765 0.836 0.851** | **21 21 21 → 27 27 26** |  |
| relay | push_and_pull |  | **3.25 2.86 3.12 → 3.22 3.7 3.57** | **22 22 22 → 27 27 27** |  |
| library | python_join | **32.4 34.1 29.8 → 39.3 39.9 39** |  |  |  |
| library | python_apply | **1 0.82 0.896 → 0.893 1.15 1.04** |  |  |  |
| library | python_apply_1mb | **12.9 9.7 9.83 → 13.1 13.2 14.3** |  |  |  |
| library | python_sync | **11 8.81 8.94 → 9.83 12.3 12.5** |  |  |  |
| library | python_unchanged_sync | **3.42 2.61 3.23 → 3.8 4.32 3.83** |  |  |  |
| library | python_status | 0.449 0.322 0.523 → 0.429 0.473 0.373 |  |  |  |
| library | python_list_files | 0.111 0.077 0.166 → 0.09 0.152 0.079 |  |  |  |
| library | python_read_1mb | 2.76 2.44 2.98 → 2.35 2.94 2.24 |  |  |  |
| library | python_event | 0.26 0.245 0.26 → 0.173 0.329 0.201 |  |  |  |
| many_files | commit | **4,650 4,760 4,340 → 5,910 5,990 5,650** | **5,660 5,570 5,490 → 6,710 6,400 6,390** | 131 134 132 → 145 138 140 |  |
| many_files | push | **694 464 487 → 741 592 727** | **675 587 648 → 791 775 683** | **53 53 55 → 62 63 59** |  |
| many_files | clone | 12,300 11,200 10,500 → 10,700 10,400 10,100 | 13,700 12,400 12,300 → 12,900 13,100 13,500 | **102 139 106 → 175 143 154** |  |
| many_files | relay |  | **409 392 371 → 519 493 545** | **43 38 36 → 74 76 86** |  |
| many_files | sync_unchanged | 229 218 233 → 229 217 265 | 404 395 407 → 403 394 484 | **45 45 46 → 51 51 51** |  |
| many_files | status | **209 236 203 → 213 249 260** | 371 375 361 → 384 376 475 | **40 39 39 → 44 44 44** |  |
| many_files | commit_edit | **191 209 195 → 232 265 243** | **349 377 355 → 401 434 401** | **39 39 39 → 44 44 44** |  |
| many_files | push_edit | **208 226 213 → 229 260 240** | **374 399 379 → 403 459 430** | **46 45 46 → 51 51 51** |  |
| many_files | pull_edit | 215 231 217 → 232 233 235 | 369 392 374 → 398 413 406 | **46 46 46 → 52 52 52** |  |
| many_files | ls | **234 308 255 → 240 310 440** | 233 307 254 → 240 304 434 | **21 21 21 → 24 23 24** |  |
| many_files | push_twentieth | **648 609 703 → 887 660 929** | **884 810 883 → 1,150 883 1,210** | **69 68 68 → 79 79 79** |  |
| many_files | pull_twentieth | 2,350 2,960 2,660 → 2,230 1,670 2,030 | 1,950 2,030 2,110 → 2,150 1,780 2,240 | 83 84 82 → 90 92 89 |  |
| many_files | verify | **789 748 718 → 1,330 942 1,050** | **786 746 716 → 1,330 940 1,050** | 116 116 116 → 122 121 122 |  |
| many_files | daemon_start | 383 348 281 → 367 386 374 | 559 437 459 → 573 477 506 | **57 56 55 → 63 63 62** |  |
| many_files | save_to_visible | 414 414 412 → 443 436 433 |  |  |  |
| many_files | save_receiver |  | **7.62 8.71 7.89 → 10.3 11.6 11.4** | **49 50 50 → 58 58 58** |  |
| many_files | save_sender |  | **8.77 7.61 8.4 → 10.3 10.5 11.3** | **50 50 50 → 57 57 57** |  |
| many_files | page_first_status | 269 302 373 → 265 364 530 |  |  |  |
| many_files | page_status | 9.78 9.24 9.71 → 9.79 10.3 11.5 |  |  |  |
| many_files | page_files | **16.5 15.3 16.4 → 17.9 18.7 21.2** |  |  |  |
| many_files | page_history | **14.3 13.5 14.3 → 17.9 18 22.2** |  |  |  |
| many_files | gateway_list | 2.18 3.23 2.21 |  |  |  |
| many_files | gateway_get | 0.818 0.913 0.826 |  |  |  |
| many_files | gateway_put | 21.5 22 21.5 |  |  |  |
| large_file | commit | 2,230 1,680 1,820 → 2,120 1,950 1,950 | 3,530 2,530 2,800 → 3,380 3,030 3,240 | 45 45 44 → 49 50 49 |  |
| large_file | push | **1,580 1,340 1,370 → 2,160 1,990 1,840** | 1,890 1,680 1,770 → 2,030 1,800 1,780 | **43 45 44 → 49 50 48** |  |
| large_file | clone | **2,390 2,390 2,390 → 2,820 2,520 2,920** | 3,600 3,650 3,450 → 4,010 3,690 3,690 | 133 118 133 → 125 126 124 |  |
| large_file | relay |  | **3,670 3,490 3,630 → 5,090 4,710 5,160** | **62 58 63 → 273 295 360** |  |
| large_file | verify | 3,270 2,280 2,130 → 2,750 2,970 2,420 | **1,290 1,180 1,160 → 1,340 1,370 1,320** | **21 22 21 → 28 28 28** |  |
| large_file | cat | **3,850 1,760 1,510 → 4,560 4,350 4,420** | **5,470 2,950 2,610 → 6,430 6,470 6,670** | 78 76 77 → 85 78 83 |  |
| large_file | restore | **1,290 1,080 925 → 2,590 1,360 1,720** | 1,700 1,590 1,540 → 1,620 1,660 1,610 | 71 69 70 → 79 71 74 |  |
| large_file | compact | **649 517 381 → 854 1,300 1,250** | **154 183 155 → 209 176 204** | **22 22 22 → 27 26 26** |  |
| many_repositories | push | 1,740 2,700 2,630 → 4,100 2,850 2,430 | **2,640 2,700 2,740 → 3,600 3,360 2,900** | **58 59 59 → 76 75 77** |  |
| many_repositories | sync_unchanged | **1,130 1,010 1,070 → 1,520 1,710 1,530** | **1,270 1,100 1,070 → 1,490 1,420 1,340** | **47 47 48 → 64 64 64** |  |
| many_repositories | daemon_start | **1,130 889 687 → 2,070 1,180 998** | **1,230 1,040 894 → 1,410 1,290 1,270** | **49 50 49 → 66 66 65** |  |
| many_repositories | daemon_idle |  | 3.89 3.56 3.49 → 3.7 3.9 4.74 | **44 45 45 → 57 58 57** |  |
| many_repositories | page_first_status | 2,090 1,270 1,340 → 1,590 1,430 1,560 |  |  |  |
| many_repositories | page_status | 11.6 12 11.5 → 12 11.1 13.2 |  |  |  |
| many_repositories | page_files | **11.7 12.1 11.6 → 13.5 13.1 14.7** |  |  |  |
| many_repositories | page_history | 9.96 10.7 10.1 → 11 10.4 12.2 |  |  |  |
| shapes | catch_up_s |  |  |  | **0.84 0.905 0.877 → 1.02 0.994 0.905** |
| shapes | catch_up_then_status_s |  |  |  | 0.009 0.012 0.01 → 0.013 0.01 0.009 |
| shapes | catch_up_client_cpu_s |  |  |  | **1.17 1.18 1.25 → 1.47 1.44 1.38** |
| shapes | catch_up_relay_cpu_s |  |  |  | **0.112 0.111 0.105 → 0.171 0.184 0.163** |
| shapes | catch_up_client_rss_mb |  |  |  | 69 71 79 → 75 70 70 |
| shapes | catch_up_relay_rss_mb |  |  |  | **28 27 27 → 86 87 85** |
| shapes | catch_up_wire_kb |  |  |  | 21,800 21,800 21,800 → 21,800 21,800 21,800 |
| shapes | catch_up_daemon_s |  |  |  | **0.879 0.735 0.796 → 0.976 0.896 1.08** |
| shapes | catch_up_daemon_then_status_s |  |  |  | **0.03 0.029 0.031 → 0.029 0.035 0.039** |
| shapes | unchanged_8_proxy_rtts |  |  |  | 2.04 2.04 2.04 → 2.07 2.06 2.11 |
| shapes | unchanged_8_bytes |  |  |  | 585 585 585 → 588 588 588 |
| shapes | small_8_proxy_rtts |  |  |  | 2.09 2.06 2.07 → 2.15 2.12 2.15 |
| shapes | small_8_bytes |  |  |  | 32,300 32,300 32,300 → 32,300 32,300 32,300 |
| shapes | unchanged_8_packets_rtts |  |  |  | 1.04 1.03 1.08 → 1.12 1.09 1.05 |
| shapes | small_8_packets_rtts |  |  |  | 2.15 2.21 2.19 → 2.12 2.09 2.14 |
| shapes | unchanged_500_proxy_rtts |  |  |  | 2.39 2.4 2.4 → 2.54 2.52 2.58 |
| shapes | unchanged_500_bytes |  |  |  | 563 563 563 → 566 566 566 |
| shapes | small_500_proxy_rtts |  |  |  | 3.48 3.51 3.46 → 3.54 3.47 3.54 |
| shapes | small_500_bytes |  |  |  | 26,100 26,000 26,000 → 26,000 26,100 26,100 |
| shapes | unchanged_500_packets_rtts |  |  |  | 1.51 1.36 1.4 → 1.54 1.57 1.49 |
| shapes | small_500_packets_rtts |  |  |  | 2.94 2.81 2.85 → 2.89 2.9 2.87 |
| documents | commit | **907 775 829 → 975 897 1,020** | **1,100 924 887 → 1,170 969 1,150** | **37 37 37 → 42 43 43** |  |
| documents | push | **305 247 261 → 356 354 380** | **336 278 342 → 435 450 477** | **49 50 49 → 58 59 55** |  |
| documents | clone | **1,480 1,860 1,500 → 1,930 2,040 1,560** | 1,560 1,570 1,310 → 1,630 1,800 1,680 | **81 71 81 → 96 99 93** |  |
| documents | relay |  | 702 711 450 → 519 671 539 | 57 57 50 → 50 55 51 |  |
| documents | push_rename | 910 1,090 909 → 1,180 1,060 1,000 | **951 1,030 946 → 1,200 1,130 1,050** | **54 54 55 → 63 62 62** |  |
| documents | pull_rename | 6,160 4,970 5,840 → 575 519 329 | 3,170 3,080 3,440 → 498 361 348 | 77 75 76 → 70 71 72 |  |
| documents | commit_deletion | **179 167 122 → 264 496 170** | 116 146 106 → 136 157 141 | **33 33 34 → 37 37 37** |  |
| documents | restore | 1,570 1,290 1,250 → 1,360 1,490 1,020 | 1,390 1,350 1,220 → 1,450 1,350 1,300 | 61 61 61 → 65 65 65 |  |
| documents | compact | 686 649 631 → 569 781 642 | 627 584 557 → 553 662 591 | **30 30 30 → 34 34 34** |  |
| documents | tag | 72.8 79.3 69.6 | 70.6 78.1 67.1 | 31 31 31 |  |
| documents | export | 915 915 793 | 1,290 1,340 1,370 | 29 29 29 |  |
| long_history | apply | 654 462 568 → 499 497 603 | 654 461 567 → 498 496 602 | 62 62 63 → 65 66 65 |  |
| long_history | push | 283 198 243 → 241 204 263 | 329 238 281 → 280 239 301 | **36 36 36 → 42 42 40** |  |
| long_history | clone | 582 626 641 → 545 471 600 | 538 562 566 → 501 402 485 | **50 52 50 → 56 52 59** |  |
| long_history | sync_unchanged | **20.4 17.7 19.7 → 24.9 20.4 24.5** | **23.7 19.8 21.5 → 26.8 23.4 28.5** | **30 30 30 → 36 36 36** |  |
| long_history | status | **17.3 12.9 14.9 → 19.2 17.6 20.4** | **17 14.4 16.7 → 21.1 17.9 22.6** | **24 24 24 → 27 27 27** |  |
| long_history | log | 786 514 594 → 821 514 783 | 784 512 592 → 819 514 782 | **16 16 16 → 18 18 18** |  |
| long_history | log_path | 64.9 43.4 45.5 → 55.7 63.9 50.3 | 64.6 43.1 45.3 → 55.3 63.5 49.9 | **17 17 17 → 20 20 20** |  |
| long_history | restore | 81.4 66.1 72.1 → 74.6 71.2 139 | 68.4 62.8 66.6 → 72.6 69.9 71.3 | **23 23 23 → 27 28 27** |  |
| long_history | verify | 294 245 275 → 301 290 314 | 293 244 272 → 297 286 313 | **34 34 34 → 44 45 45** |  |
| long_history | compact | 222 211 258 → 192 175 210 | 222 211 193 → 193 176 211 | **22 22 22 → 26 25 25** |  |
| database | commit | 494 474 425 → 461 396 502 | **703 627 516 → 744 608 736** | **42 42 42 → 47 47 47** |  |
| database | push | 181 177 157 → 184 181 196 | **150 164 147 → 172 168 143** | **39 37 39 → 44 44 44** |  |
| database | clone | 426 377 436 → 512 427 463 | **471 401 434 → 480 479 509** | 63 71 63 → 67 67 67 |  |
| database | relay |  | 274 254 266 → 296 272 287 | 38 56 42 → 52 36 38 |  |
| database | commit_edit | **369 409 349 → 483 468 463** | 473 506 452 → 504 498 544 | 51 49 50 → 55 53 54 |  |
| database | push_edit | **29.5 22.4 26.3 → 51.5 25.3 60.3** | **23.8 20.5 22.5 → 32.4 24.7 29.6** | **31 30 31 → 37 36 37** |  |
| database | pull_edit | **160 139 168 → 211 157 230** | 154 123 136 → 153 139 153 | **34 34 34 → 40 41 40** |  |
| table | commit | **198 169 223 → 278 241 205** | 176 157 194 → 190 185 187 | 40 41 41 → 46 45 45 |  |
| table | push | **73.6 55.2 63.4 → 155 76.9 90.9** | **42.6 49.3 51.4 → 65.6 58.1 55.1** | **32 34 33 → 38 38 38** |  |
| table | clone | **197 139 195 → 266 290 161** | 164 124 134 → 160 156 145 | **52 52 53 → 57 58 58** |  |
| table | relay |  | 54.2 51.7 54 → 58.6 55.1 69.7 | **31 24 28 → 34 31 34** |  |
| table | commit_edit | **95.8 87.9 92.8 → 118 123 140** | 105 88.9 101 → 119 104 109 | 42 41 42 → 46 46 46 |  |
| table | push_edit | 29.6 21.8 19.1 → 27.1 27.7 28 | **23.5 20.3 19.2 → 27.8 24.6 23.5** | **31 31 31 → 36 36 36** |  |
| table | pull_edit | 163 62.9 68.6 → 92.3 99 88.4 | 115 51.1 54.5 → 76.3 78.1 79.1 | **33 33 33 → 39 40 40** |  |
| table | merge | 2,620 2,020 1,940 → 359 420 400 | 2,560 2,180 2,120 → 434 526 476 | 187 180 184 → 89 86 95 |  |
| photographs | commit | **1,630 932 1,080 → 1,920 1,840 1,710** | **1,660 1,160 1,230 → 2,070 2,080 1,920** | **38 36 37 → 38 42 43** |  |
| photographs | push | **1,950 859 1,300 → 4,290 3,100 4,140** | **1,060 893 934 → 1,270 1,310 1,380** | **40 41 41 → 51 47 49** |  |
| photographs | clone | **1,320 2,430 1,450 → 2,400 4,500 2,880** | **1,670 1,660 1,530 → 1,850 1,800 2,020** | **77 79 78 → 85 86 86** |  |
| photographs | relay |  | **1,750 1,680 1,580 → 2,180 3,330 2,820** | **42 41 39 → 200 325 271** |  |
| catch_up | sync | 50,100 53,300 50,600 → 21,900 24,100 23,200 | 52,700 55,200 52,400 → 31,100 33,800 32,900 | **272 265 252 → 278 308 294** |  |
| daemon_catch_up | daemon | 54,800 61,700 56,600 → 24,100 26,900 25,500 | 67,600 77,700 70,400 → 36,700 42,100 39,700 | 350 351 271 → 281 243 268 |  |

### The first pass: shortly after `6283c9bc`, with the cursors' fix, seeds 701 to 703

The host was contended during seed 702. 0.4.0's run reached the limit of 240 s and has no figures. In the newer commit's run, the second of each cell, the virtual CPUs waited for 114 s in all.

| Case | Step | wall_ms | cpu_ms | rss_mb | value |
|---|---|---|---|---|---|
| tiny | id | **5.53 6.34 → 7.44 10.9 6.64** | **5.29 5.86 → 7.14 9.59 6.39** | 11 11 → 12 12 12 |  |
| tiny | init | 21.6 24.4 → 23.1 51.3 23.1 | **13.5 15.7 → 16.2 26.8 15** | **17 17 → 20 20 20** |  |
| tiny | commit | **30 35.3 → 39.4 68.1 35.7** | **21.9 25.1 → 29.4 43.1 28.1** | **23 23 → 27 27 27** |  |
| tiny | push | **25.7 31.2 → 34.3 65.4 31.5** | **21.8 27 → 30.6 43 27** | **31 31 → 37 36 37** |  |
| tiny | clone | 51.9 65.6 → 62.6 144 61.8 | 33.7 45.8 → 44.7 72.6 44.8 | **32 32 → 38 38 38** |  |
| tiny | commit_edit | **14.2 20 → 20.1 37.1 17.4** | **12.9 15.1 → 16 22.8 14.7** | **21 21 → 24 24 24** |  |
| tiny | push_edit | **17.4 21.6 → 22.9 38.8 24.2** | **17.2 21.5 → 22.7 33.6 22.6** | **31 31 → 36 36 36** |  |
| tiny | pull_edit | **27.2 32.4 → 37.5 72.8 35.7** | **22.2 28.8 → 31.6 49.3 31.6** | **32 32 → 38 38 38** |  |
| tiny | sync_unchanged | **18.9 22 → 26.8 45 26.6** | **18 20 → 23.9 33.3 23.7** | **31 31 → 36 36 36** |  |
| tiny | status | **12.7 14 → 16.5 25.7 15.5** | **11.5 12.8 → 15 23.2 15.1** | **24 24 → 28 28 28** |  |
| tiny | log | **7.35 8.85 → 10.2 13.6 9** | **7.12 7.33 → 9.56 12.1 8.55** | **16 16 → 18 18 19** |  |
| tiny | ls | **9.05 11.5 → 12.3 18.6 12.8** | **8.06 10.6 → 11.9 17.6 11.5** | **18 18 → 20 20 20** |  |
| tiny | cat | **8.48 10.2 → 11.2 17.4 10.9** | **8.05 8.28 → 10.1 15 9.95** | **17 17 → 19 19 19** |  |
| tiny | merge | 40.9 44.2 → 43.3 65.5 40.6 | 31.9 37 → 34.8 49.2 34.9 | **34 35 → 40 40 40** |  |
| tiny | restore | **17.5 21 → 25.9 41.7 21.7** | **13.9 18.5 → 19.3 30.3 18.3** | **23 23 → 27 27 27** |  |
| tiny | verify | **12 12.9 → 19.5 26.8 17.8** | **11.5 12.2 → 18.2 22.2 16.8** | **22 22 → 28 28 28** |  |
| tiny | compact | **16.2 19.1 → 21.5 41.5 22.1** | **13.8 15.9 → 17.8 27.9 17.6** | **22 22 → 26 26 26** |  |
| tiny | tag | 29 53 26.6 | 25.1 37.1 23.7 | 31 31 31 |  |
| tiny | export | 18.9 38.5 18.4 | 15.5 24.2 15.1 | 24 24 25 |  |
| tiny | gateway_list | 1.13 3.32 1.04 |  |  |  |
| tiny | gateway_get | 2.28 5.64 2.22 |  |  |  |
| tiny | gateway_put | 17.3 33.3 17.3 |  |  |  |
| daemon | start | **16 19.5 → 20.1 34 20.2** | **17.5 21 → 20.8 32.5 23.4** | **33 32 → 38 38 38** |  |
| daemon | save_to_visible | 418 419 → 423 441 421 |  |  |  |
| daemon | save_receiver |  | **10.4 11.8 → 13.5 19.1 11.6** | **36 37 → 43 44 44** |  |
| daemon | save_sender |  | 10.5 9.12 → 10.1 15.1 10.7 | **37 37 → 42 43 43** |  |
| daemon | page_first_status | **16.7 17.6 → 26.1 47.5 50.7** |  |  |  |
| daemon | page_status | **11 12.2 → 12.9 15.1 10.9** |  |  |  |
| daemon | page_files | 12 12.2 → 12.8 17.8 12.7 |  |  |  |
| daemon | page_history | 11.1 12.6 → 11.5 17.4 11.3 |  |  |  |
| idle | relay |  | **0.457 0.598 → 0.677 0.741 0.738** | **22 22 → 27 27 26** |  |
| idle | daemon |  | 0.669 0.685 → 0.583 0.879 0.626 | **33 33 → 39 39 39** |  |
| relay | first_start | **28.5 33 → 35.2 78.4 35.7** | 16 21.1 → 19.3 33.2 20.5 | **17 17 → 22 22 22** |  |
| relay | restart | 11.1 11.7 → 11.2 21.1 11.2 | 8.43 10.3 → 9.4 14.2 10.1 | **17 17 → 21 21 21** |  |
| relay | unchanged_sync |  | 0.744 0.82 → 0.765 1.25 0.814 | **22 21 → 27 27 27** |  |
| relay | push_and_pull |  | 2.93 3.78 → 3.13 5.99 3.37 | **22 22 → 27 27 27** |  |
| library | python_join | **39.7 30.7 → 41 122 36.4** |  |  |  |
| library | python_apply | 0.963 0.825 → 0.935 2.16 0.882 |  |  |  |
| library | python_apply_1mb | **14.5 11.1 → 14.9 18.7 14.7** |  |  |  |
| library | python_sync | 8.54 11.3 → 10.1 24.6 9.49 |  |  |  |
| library | python_unchanged_sync | 2.86 3.85 → 3.26 6.66 2.95 |  |  |  |
| library | python_status | **0.315 0.367 → 0.519 0.611 0.371** |  |  |  |
| library | python_list_files | **0.078 0.076 → 0.119 0.146 0.079** |  |  |  |
| library | python_read_1mb | 2.25 2.65 → 2.24 3.27 2.3 |  |  |  |
| library | python_event | 0.242 0.261 → 0.223 0.565 0.199 |  |  |  |
| many_files | commit | **5,250 4,290 → 6,000 8,620 6,520** | **6,170 5,330 → 6,670 8,430 7,580** | 134 134 → 140 137 139 |  |
| many_files | push | 816 511 → 763 1,830 670 | **714 608 → 736 1,160 715** | **53 52 → 63 63 60** |  |
| many_files | clone | **10,900 11,300 → 10,900 14,200 12,400** | **13,500 12,000 → 15,000 16,800 14,900** | **114 110 → 159 154 169** |  |
| many_files | relay |  | **450 477 → 518 743 491** | **44 31 → 78 78 80** |  |
| many_files | sync_unchanged | 265 240 → 228 396 220 | 442 427 → 408 638 395 | **45 45 → 51 51 51** |  |
| many_files | status | 235 210 → 241 391 202 | 403 374 → 414 652 361 | 40 40 → 44 44 44 |  |
| many_files | commit_edit | **211 230 → 270 471 220** | **381 416 → 444 640 382** | **39 40 → 44 44 44** |  |
| many_files | push_edit | 201 220 → 227 409 216 | 355 385 → 396 655 389 | **45 45 → 51 51 51** |  |
| many_files | pull_edit | 218 233 → 228 430 220 | 374 398 → 391 664 375 | **47 47 → 52 52 52** |  |
| many_files | ls | **227 228 → 239 556 251** | 226 227 → 234 541 246 | **21 21 → 24 24 24** |  |
| many_files | push_twentieth | **684 679 → 860 1,480 786** | **916 920 → 1,140 1,720 970** | **70 69 → 78 78 79** |  |
| many_files | pull_twentieth | 2,690 2,640 → 1,860 2,690 1,840 | 1,900 1,970 → 2,040 2,750 1,850 | 83 82 → 90 92 88 |  |
| many_files | verify | **768 895 → 1,050 1,750 955** | **767 894 → 1,050 1,710 953** | 116 116 → 122 121 122 |  |
| many_files | daemon_start | **331 297 → 425 599 333** | **462 463 → 600 848 523** | **56 55 → 63 63 63** |  |
| many_files | save_to_visible | 415 416 → 424 449 427 |  |  |  |
| many_files | save_receiver |  | **8.4 9.38 → 12.6 18.9 10.7** | **49 50 → 58 57 58** |  |
| many_files | save_sender |  | **7.7 11.3 → 12.1 16.9 9.73** | **50 50 → 57 57 57** |  |
| many_files | page_first_status | **348 328 → 291 465 456** |  |  |  |
| many_files | page_status | 9.59 11.3 → 10 13.9 11.2 |  |  |  |
| many_files | page_files | **15.9 17.3 → 19.4 26.3 21** |  |  |  |
| many_files | page_history | **14 15.2 → 19.2 29.3 21.2** |  |  |  |
| many_files | gateway_list | 2.32 4.38 2.27 |  |  |  |
| many_files | gateway_get | 0.999 2.38 0.843 |  |  |  |
| many_files | gateway_put | 20 39.7 31 |  |  |  |
| large_file | commit | 2,400 1,950 → 2,150 3,310 2,380 | 3,790 2,760 → 3,390 4,190 3,600 | **44 44 → 49 49 50** |  |
| large_file | push | **1,790 1,430 → 1,940 4,650 2,290** | **1,960 1,830 → 1,920 2,870 2,190** | **46 42 → 51 53 50** |  |
| large_file | clone | **3,300 2,580 → 3,480 5,560 4,080** | 4,530 3,410 → 3,910 5,380 4,400 | 114 127 → 132 141 126 |  |
| large_file | relay |  | **4,640 3,600 → 5,160 6,580 5,870** | **66 52 → 350 312 351** |  |
| large_file | verify | 2,780 2,180 → 2,760 7,520 2,720 | 1,790 1,090 → 1,300 2,220 1,440 | **21 21 → 28 27 28** |  |
| large_file | cat | 3,990 1,610 → 1,960 3,640 2,480 | 6,310 2,700 → 3,200 5,000 3,980 | 79 73 → 76 83 75 |  |
| large_file | restore | **1,010 1,210 → 2,160 2,230 2,440** | 1,700 1,820 → 1,910 2,780 1,800 | 71 71 → 77 78 70 |  |
| large_file | compact | **387 517 → 780 2,020 1,280** | **145 149 → 226 324 201** | **22 22 → 25 26 26** |  |
| many_repositories | push | **2,260 3,250 → 3,590 9,330 6,010** | **2,910 2,720 → 3,710 7,030 3,520** | **52 54 → 76 76 75** |  |
| many_repositories | sync_unchanged | **1,590 1,180 → 1,700 2,640 1,220** | **1,390 1,070 → 1,650 2,630 1,400** | **47 47 → 63 64 65** |  |
| many_repositories | daemon_start | 1,260 896 → 901 1,480 968 | **1,240 974 → 1,340 2,580 1,280** | **49 48 → 66 65 65** |  |
| many_repositories | daemon_idle |  | **3.83 3.44 → 3.66 6.42 4.33** | **45 45 → 58 59 58** |  |
| many_repositories | page_first_status | 1,660 1,210 → 1,350 2,640 1,390 |  |  |  |
| many_repositories | page_status | 10.9 12.6 → 11.8 15.5 11.8 |  |  |  |
| many_repositories | page_files | **11.3 12.9 → 13.4 18.2 13.8** |  |  |  |
| many_repositories | page_history | 9.75 11.4 → 10.5 13.4 10.8 |  |  |  |
| shapes | catch_up_s |  |  |  | **0.787 0.89 → 0.838 1.23 0.97** |
| shapes | catch_up_then_status_s |  |  |  | 0.011 0.016 → 0.013 0.017 0.012 |
| shapes | catch_up_client_cpu_s |  |  |  | **1.18 1.27 → 1.18 1.65 1.44** |
| shapes | catch_up_relay_cpu_s |  |  |  | **0.126 0.119 → 0.162 0.235 0.185** |
| shapes | catch_up_client_rss_mb |  |  |  | 66 74 → 71 80 76 |
| shapes | catch_up_relay_rss_mb |  |  |  | **27 27 → 86 86 86** |
| shapes | catch_up_wire_kb |  |  |  | 21,800 21,800 → 21,800 21,800 21,800 |
| shapes | catch_up_daemon_s |  |  |  | 0.891 1.11 → 0.897 1.43 0.926 |
| shapes | catch_up_daemon_then_status_s |  |  |  | **0.026 0.029 → 0.035 0.061 0.034** |
| shapes | unchanged_8_proxy_rtts |  |  |  | 2.04 2.05 → 2.06 2.15 2.1 |
| shapes | unchanged_8_bytes |  |  |  | 585 585 → 588 588 588 |
| shapes | small_8_proxy_rtts |  |  |  | 2.06 2.08 → 2.13 2.18 2.09 |
| shapes | small_8_bytes |  |  |  | 32,300 32,300 → 32,300 32,300 32,300 |
| shapes | unchanged_8_packets_rtts |  |  |  | 1.05 1.06 → 1.12 1.08 1.12 |
| shapes | small_8_packets_rtts |  |  |  | 2.19 2.3 → 2.22 2.26 2.25 |
| shapes | unchanged_500_proxy_rtts |  |  |  | 2.47 2.39 → 2.48 2.77 2.53 |
| shapes | unchanged_500_bytes |  |  |  | 563 563 → 566 566 566 |
| shapes | small_500_proxy_rtts |  |  |  | 3.54 3.41 → 3.57 3.85 3.57 |
| shapes | small_500_bytes |  |  |  | 26,100 26,100 → 26,100 26,000 26,100 |
| shapes | unchanged_500_packets_rtts |  |  |  | 1.43 1.41 → 1.51 1.69 1.42 |
| shapes | small_500_packets_rtts |  |  |  | 2.83 2.88 → 2.88 3 2.91 |
| documents | commit | **1,130 788 → 1,330 1,240 1,190** | **1,190 963 → 1,120 1,320 1,250** | **38 37 → 43 42 42** |  |
| documents | push | **326 288 → 406 572 373** | **366 310 → 462 594 470** | **51 48 → 60 58 59** |  |
| documents | clone | **1,930 1,900 → 2,500 3,390 2,430** | **1,770 1,850 → 1,820 2,650 2,260** | 89 91 → 89 98 94 |  |
| documents | relay |  | **580 561 → 692 704 587** | 48 60 → 51 49 58 |  |
| documents | push_rename | **967 1,150 → 853 2,090 1,500** | **933 1,120 → 947 1,450 1,270** | **55 55 → 62 62 61** |  |
| documents | pull_rename | 6,100 5,860 → 474 781 520 | 3,060 2,750 → 405 532 430 | 75 73 → 71 70 71 |  |
| documents | commit_deletion | **186 214 → 209 291 228** | **128 121 → 154 226 135** | **34 33 → 37 36 37** |  |
| documents | restore | 1,560 1,390 → 906 2,210 1,160 | 1,790 1,380 → 1,030 1,690 1,290 | 61 61 → 64 65 65 |  |
| documents | compact | **690 643 → 602 1,140 774** | **624 568 → 567 988 701** | **30 30 → 34 34 34** |  |
| documents | tag | 74.2 126 111 | 70.5 110 89.1 | 31 30 31 |  |
| documents | export | 1,080 1,980 1,750 | 1,900 2,500 3,120 | 29 29 29 |  |
| long_history | apply | **712 529 → 638 719 714** | 711 528 → 638 699 713 | 62 62 → 64 64 65 |  |
| long_history | push | **258 234 → 272 328 296** | **306 269 → 323 368 334** | **36 37 → 42 42 41** |  |
| long_history | clone | 610 679 → 701 1,020 667 | 547 521 → 544 592 559 | 52 50 → 56 53 55 |  |
| long_history | sync_unchanged | 29.7 21.9 → 28.1 38 24.9 | **30.9 23.8 → 32.4 36.3 26.8** | **30 30 → 36 36 36** |  |
| long_history | status | **22.2 17.1 → 22.7 25.6 18.1** | 24.5 18.9 → 23.4 25.8 20.5 | **24 24 → 27 27 28** |  |
| long_history | log | 578 878 → 607 926 825 | 577 874 → 607 909 824 | **16 16 → 18 18 18** |  |
| long_history | log_path | 39.3 107 → 46.5 61.6 180 | **38.9 54.2 → 46.1 61.1 77.9** | **17 17 → 19 20 19** |  |
| long_history | restore | **67.8 91.1 → 86 98.9 110** | **64.7 81.6 → 85.2 91.9 77.5** | **23 22 → 27 27 27** |  |
| long_history | verify | **261 287 → 285 376 382** | **260 270 → 274 370 363** | **33 33 → 45 45 45** |  |
| long_history | compact | 280 283 → 183 276 177 | 266 283 → 178 267 177 | **22 22 → 25 25 25** |  |
| database | commit | 473 627 → 583 781 617 | **691 677 → 614 832 759** | **42 42 → 47 47 46** |  |
| database | push | 172 279 → 197 485 260 | **166 170 → 141 232 197** | **38 38 → 44 43 44** |  |
| database | clone | 401 666 → 493 1,460 478 | 480 524 → 477 708 550 | **64 70 → 80 103 77** |  |
| database | relay |  | 359 308 → 280 429 320 | **48 32 → 60 38 49** |  |
| database | commit_edit | **436 411 → 445 786 514** | 499 502 → 511 675 530 | 52 51 → 56 52 53 |  |
| database | push_edit | 29.6 59.3 → 36 84 39.4 | **22.5 26.9 → 25.6 46 30.1** | **31 31 → 36 35 36** |  |
| database | pull_edit | **211 187 → 216 371 269** | 175 153 → 145 189 177 | **35 35 → 40 40 41** |  |
| table | commit | **258 225 → 190 513 267** | 175 218 → 188 262 218 | 41 41 → 46 45 45 |  |
| table | push | **78 84.1 → 87.1 162 89.8** | 54.9 84 → 66.1 81 66.2 | **35 35 → 40 40 39** |  |
| table | clone | 308 298 → 244 555 218 | 168 294 → 158 231 187 | **50 51 → 60 57 58** |  |
| table | relay |  | 61.4 67.6 → 61 86.9 65.5 | **26 26 → 31 35 34** |  |
| table | commit_edit | **103 115 → 130 208 106** | 107 136 → 125 155 117 | 41 42 → 45 45 45 |  |
| table | push_edit | **26 23.7 → 32 94.5 28** | **22.2 24.8 → 28.6 49.7 26.7** | **31 31 → 36 37 36** |  |
| table | pull_edit | 137 86.4 → 129 228 102 | **97.9 62.1 → 98.2 132 83.2** | **33 33 → 40 39 40** |  |
| table | merge | 1,980 2,170 → 335 620 358 | 2,170 2,190 → 453 656 436 | 183 185 → 90 91 92 |  |
| photographs | commit | **1,650 1,200 → 2,120 2,840 2,950** | 2,020 1,200 → 1,480 2,340 1,530 | **37 37 → 39 41 42** |  |
| photographs | push | **1,620 1,030 → 1,770 5,000 2,320** | 1,320 1,050 → 1,230 2,040 1,220 | **41 43 → 46 49 47** |  |
| photographs | clone | 1,620 2,710 → 926 2,230 1,790 | 1,830 1,660 → 1,350 2,540 1,700 | 79 78 → 84 82 83 |  |
| photographs | relay |  | 2,690 1,880 → 2,270 4,140 2,030 | **45 36 → 188 298 39** |  |
| catch_up | sync | 48,900 47,300 → 21,700 21,600 24,300 | 50,600 46,800 → 30,600 30,500 29,200 | **255 261 → 312 297 324** |  |
| daemon_catch_up | daemon | 60,500 55,500 → 24,100 24,100 25,600 | 74,200 66,900 → 37,000 37,100 36,800 | 271 359 → 267 274 267 |  |

### Media cases alone: `a9bc2f69`, seeds 821 to 823

These ran one at a time, on a machine with a load of 20 to 40, so only CPU time and memory are dependable.

| Case | Step | wall_ms | cpu_ms | rss_mb |
|---|---|---|---|---|
| large_file | commit | 1,440 2,010 2,790 → 1,580 1,980 2,260 | 2,100 2,140 3,780 → 1,940 3,310 3,210 | **44.7 45.5 45 → 54.6 54.2 54.5** |
| large_file | push | 1,380 1,850 2,550 → 1,490 2,640 2,230 | 1,060 1,300 1,960 → 1,040 1,900 1,850 | **44.5 47.1 44.6 → 58.9 56.5 57.1** |
| large_file | clone | 2,290 3,130 4,210 → 3,930 4,720 4,160 | 2,220 3,050 3,950 → 2,380 3,880 3,640 | **133 130 114 → 128 150 149** |
| large_file | relay |  | **2,230 2,750 3,960 → 3,270 5,130 5,360** | **78.9 57.6 67.4 → 312 370 349** |
| large_file | verify | 1,880 2,410 3,120 → 2,030 2,250 2,450 | 869 1,200 1,370 → 835 1,220 1,240 | **22.2 22 22.3 → 33.7 34.3 34.1** |
| large_file | cat | 1,200 1,900 2,090 → 2,050 1,870 1,810 | 1,750 2,760 3,010 → 1,790 2,900 2,850 | **77.4 77.1 74.6 → 84 84.9 87.4** |
| large_file | restore | 907 1,080 1,320 → 1,010 1,160 1,580 | 885 1,500 1,720 → 1,020 1,540 1,560 | **69.7 69.2 67.3 → 76.3 80.4 78.7** |
| large_file | compact | 335 439 561 → 442 515 638 | **72.3 103 123 → 107 137 129** | **22.6 22.1 21.9 → 32 31.3 31.4** |
| photographs | commit | 1,820 1,570 1,340 → 1,010 1,400 1,600 | 921 1,400 1,460 → 884 1,400 1,400 | **37.4 37.8 37.2 → 47.7 47.8 44.4** |
| photographs | push | 3,540 1,590 1,410 → 1,160 2,090 2,270 | 654 981 1,030 → 624 1,020 981 | **45.6 43.1 41.8 → 61.1 54.8 61.5** |
| photographs | clone | **1,530 1,880 1,820 → 1,970 2,170 2,540** | 1,190 1,710 1,890 → 1,160 1,860 1,740 | **80.6 81.8 81.1 → 90.9 92.3 93.7** |
| photographs | relay |  | **1,120 1,580 1,650 → 1,640 2,290 2,120** | **45.8 36.6 37.1 → 319 323 294** |
