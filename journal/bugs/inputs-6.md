# inputs-6: An unreadable directory made the daemon scan everything every 2 s

**Found by** the independent testers of inputs and of the clients (clients-20).

**Symptom.** Constant CPU use beside `lost+found`, and temporary files became versions.

**Cause.** Each failure to watch a subdirectory renewed the whole watch, which failed there again.

**Fix.** The watch is renewed only once such a directory can be listed, and at most every 30 s for that reason.

**Test.** `crates/gannet-cli/tests/regressions/daemon/unreadable_directory_rescans_forever.py` and `crates/gannet-cli/tests/regressions/daemon/unreadable_directory_causes_a_full_scan_every_two_seconds.py`
