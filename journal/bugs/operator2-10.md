# operator2-10: `relay drop` failed on a full disk

**Found by** the independent tester of the operator's tools.

**Symptom.** Exit status 1, and nothing was freed.

**Cause.** The rule and the erasure are written before any space is freed.

**Fix.** The relay keeps a spare file of 1 MiB, as a home does. It is deleted on a full disk for a change of the rules, or for the control file at the start, and written again once there is room.

**Test.** `crates/gannet-cli/tests/regressions/relay/relay_drop_fails_on_full_disk.py`
