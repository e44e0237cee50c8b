# core-11: A repair hid lost operations

**Found by** the independent tester of the core.

**Symptom.** One damaged unpushed segment hid 20 commits and a member's removal. The repair printed 0 errors, and the status was `safe`.

**Cause.** Orphans only made the repair sync, and a lost last segment left no trace.

**Fix.** A repair also records each branch tip that it drops. Those and the orphans are an error of `verify` and a `lost` problem, with the number of membership changes among them, until they return or `--accept-loss`. The operations themselves stay lost, since their signatures cover the lost predecessor.

**Test.** `crates/gannet-cli/tests/regressions/custody/repair_hides_lost_operations.py`, `crates/gannet-store/tests/history.rs`
