# Tests that once failed under load

Each process test was repeated for five minutes, three at a time on two cores (`taskset`), on a machine with a load average of 70 to 200.
No earlier failure returned, so no test and no product code was changed.

| Test | Runs | Result |
|---|---|---|
| `adopted_file_whose_version_is_a_delta_needs_only_the_changed_chunk` | 177 | All passed. The cause of its one failure stays unknown. |
| `daemons_sync_empty_directories` | 195 | All passed, and all ended. |
| `daemon_replaces_its_connection_in_an_outage_and_not_in_a_pause_of_the_relay` | 48 | All passed. It still depends on its own process, the link emulator, not being paused for seconds. |
| `daemon_is_idle_after_a_failed_connection_or_exchange` | 12 | No window exceeded 133 of the 1,040 bytes. 3 runs failed in another way, below. |

**A saturated disk.** In three simultaneous runs, the first `sync` of the quota check, which commits 1,500 files, exceeded the harness's 120 s.
Other programs were saturating the disk for those minutes, other tests with many files failed too, and a killed relay could not exit.
The cause is inferred: a commit of many files calls `syncfs`, which waits for every program's dirty pages, and just afterwards a thread
was seen in `sync_inodes_sb`. The suite needs a disk that other work does not saturate.

The test of growing files was not repeated on FUSE.

## Before release 0.5.0

| Test | Cause | Change |
|---|---|---|
| `failed_fsync_in_merge_ends_conflict.py`, `stale_journal_installs_another_staged_file.py` | They inject a fault into a file's fsync. On an idle machine files share a `syncfs`, and get none. Every run on a busy machine passed. | The fault library counts the call that then reports a file's errors. |
| `failing_wrong_or_emptied_bucket_delays_reads_and_loses_nothing`, 1 of 11 runs | It required a sync to fail while one bit of each download was flipped. A second read has another range, and can be intact. | Every byte is changed. |
| `received_rename_moves_a_file_unless_it_is_open_or_has_another_name`, always | Its directory now moves by one rename, with the open and the linked file. | One file stays, so that the others move singly. |
| [leave10-2](bugs/leave10-2.md) | The open bug became a race. | It is listed as intermittent. |

An independent review accepted these, and named two gaps. No directed test has wrong bytes that differ between two reads of a bucket.
And none moves a whole directory that has a file open for reading, an outside hard link or an open database.

The whole script still takes about 30 minutes, against a goal of 15. Its builds take 12 and the process tests 4.5, and the regression scripts 6 on idle cores. Running the suites side by side was not adopted:
it saves at most the shorter ones' time, and these failures show what a change of load does.

These came later, and nobody reviewed them.

| Test | Cause | Change |
|---|---|---|
| Any regression script with a relay, once in about 1,400 | The relay's port 0 became the free port that was chosen for its metrics. | That port is outside the kernel's range. |
| `commit_of_an_append_reads_the_log_once_whether_it_is_open_or_closed`, 2 of 24 runs | Its bound of 1.5 times the file was at the edge of the correct cost, 1.41 to 1.48 in 72 commits, and longer write-ahead logs added 0.03. | Those logs are subtracted, and the bound is 1.6. That is looser, and still fails a second read of the file or of its stored version. |
| `returning_device_delivers_each_version_in_one_sync_without_the_purged_base`, once at a load average of 80, and in none of 70 repeats | Unknown. A device listed a received file as not held by a relay, which errs on the safe side. | None |
| `slow_commit_ends_deletion_window.py`, beside builds | It delays a `syncfs`, which a commit calls only while the machine has few dirty pages. | It mounts its own `/proc/meminfo`. |
