# upgrade6-1: After an upgrade on a full disk, `evict` failed

- **Found by** the independent tester of upgrades and mixed fleets.
- **How it showed.** With 8,000 files, `evict`, `compact` and `status` failed on every retry.
- **Cause.** The first command rewrote all records in one transaction, whose write-ahead log exceeded the spare file.
- **Fix.** It rewrites 512 at a time, and empties the log in between. Cost: one checkpoint per 512 files, once.
- **Second trigger** (`--history`). The rebuild of a large tree index failed on the full disk, and its write-ahead log kept the spare space. That log is now emptied after such a failure.
- **Test.** `crates/gannet-cli/tests/regressions/upgrades/upgraded_device_cannot_evict_on_full_disk.py`
