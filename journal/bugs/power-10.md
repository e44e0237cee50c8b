# power-10: an interrupted purge stayed `incomplete_purge`

**Found by** the independent tester of power loss.

**Symptom.** After a kill late in `purge`, no sync, second purge or repair ended the report.

**Cause.** The erasure was recorded as complete before the review's result was stored, so no further review was due.

**Fix.** A result that differs from the stored one marks that as outdated before the erasure. Results of 0.3.0 are reviewed once after the upgrade. Cost: one more small write when the result changes.

**Tests.** `crates/gannet-cli/tests/regressions/faults/interrupted_purge_is_reported_incomplete_permanently.py`.
