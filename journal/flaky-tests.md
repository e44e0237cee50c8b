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
