# limits-9: a killed checkout loses the notice of received deletions (open)

**Found by** a review of the journal, as a remainder of [power6-2](power6-2.md).

**Symptom.** A sync was killed after it had removed 12 files. No later `status` had the notice with the command that restores them.

**Cause.** The notice is stored after the removals, and the next checkout does not store it.

**Not fixed.** There was no time for a further attempt.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/power/killed_checkout_loses_notice_of_deletions.py`.
