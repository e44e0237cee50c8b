# daemon2-10: a compacted device's daemon never resumed a refill

**Found by** the independent tester of the fixes to the daemon.

**Symptom.** If the first attempt met a full disk or an absent directory, the relay stayed without the content while the connection lasted.

**Cause.** A further round needed progress in the last one.

**Fix.** Each retry of work that no relay holds allows one more round. Cost: the offers of the missing roots repeat, at intervals that grow to a minute.

**Test.** `crates/gannet-cli/tests/regressions/custody/compacted_refill_is_never_retried.py`, also with `--space`.
