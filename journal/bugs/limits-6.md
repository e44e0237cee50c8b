# limits-6: `whereis` counts an author that left while offline (open)

**Found by** a review of the journal, as a remainder of [known-A7](known-A7.md).

**Symptom.** The author ran `leave --trust-relay` while the relay was down. `whereis --max-copies 1` on another device then omitted a file that only the relay has.

**Cause.** `leave` sends its report of evictions once, and no later sync delivers it. The manual says so.

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/known/whereis_names_author_after_offline_leave.py`.
