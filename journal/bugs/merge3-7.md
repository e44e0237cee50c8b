# merge3-7: a deleted export made only later devices refuse a merge

**Found by** the second independent tester of the merge fixes.

**Symptom.** Devices with one history showed different files.

**Cause.** The versions from before the merge included one that was deleted before it.

**Fix.** Deletions count.

**Tests.** `crates/gannet-cli/tests/regressions/network/deleted_export_makes_only_later_devices_refuse.py`.
