# limits-9: a killed checkout loses the notice of received deletions

**Found by** a review of the journal, as a remainder of [power6-2](power6-2.md).

**Symptom.** A sync was killed after it had removed 12 files. No later `status` had the notice with the command that restores them.

**Cause.** The notice is stored after the removals, and the next checkout does not store it.

**Fix.** The notice is stored before the removals. The hashes of the counted paths are kept until the checkout ends, so that a repeated one does not count them again.

**Test.** `crates/gannet-cli/tests/regressions/faults/killed_checkout_loses_notice_of_deletions.py`.
