# clients-24: The daemon dropped the events of files named like side files

**Found by** the independent tester of the clients.

**Symptom.** `field-journal` beside a `field` of 1,024 bytes was not committed until the hourly scan.

**Cause.** The watcher took any file with a multiple of 512 bytes for a database. It cannot open the file to find out, since closing it would release the process's locks.

**Fix.** Such events are kept. Every 2 s, once no commit of the file beside them is pending, the daemon reads that file's record, and schedules them if it is no database. Beside an ignored file, which has no record, they still wait for the scan.

**Tests.** In `crates/gannet-cli/tests/regressions/clients/`: `daemon_ignores_files_named_like_side_files.py` and `daemon_follows_edits_of_files_named_like_side_files.py`.
