# store3-4: `verify` attributed a loss in an earlier log of 0.3.0 to a clone

**Found by** the independent tester of storage.

**Symptom.** After a role change under 0.3.0, an upgrade and the loss of `blocks/`, `verify` exited with status 0 although an unpushed version was lost.

**Cause.** 0.3.0 recorded only the current log in the lock file, and the fix of check-1 took every unrecorded log for another home's.

**Fix.** A home's first write marks its list of logs as complete. Without the marker, every ancestor of the first recorded log counts as this home's.

**Cost.** If a clone wrote such an ancestor under 0.3.0 and never uploaded it, `verify` reports a loss until it does. The two histories leave the same bytes in this home.

**Test.** `upgrades/verify_misses_loss_in_earlier_log_of_0_3_0.py`.
