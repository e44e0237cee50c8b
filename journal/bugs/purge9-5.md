# purge9-5: `incomplete_purge` names a path whose purge does not end it

**Found by** the independent tester of purges and offline leaves.

**How it showed.** Ann purges `people.bin` while she cannot decrypt the operation in which Carol renamed or copied it. After the key has arrived, `status` and `release list` name `people.bin` with that operation, which wrote only `moved.bin`. Purging `people.bin` again, as they and the manual advise, changes nothing, nor does another commit. Purging `moved.bin` ends it, but deletes that file. With the key at hand there is no blocker.

**Cause.** In `is_purge_review_due`, the arrival of a key makes no review due, and the second purge writes no operation, so the blocker that `add_unused_references` recorded stays.

**Fix.** A review records the epochs whose keys are missing. While it has blockers, the arrival of one of those keys makes another review due. Cost: a device that has blockers at the upgrade reads all versions once, which removes the outdated ones.

**Test.** `crates/gannet-cli/tests/regressions/purge/incomplete_purge_stays_after_key_and_second_purge.py`, also with `--copy`.
