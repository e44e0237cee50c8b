# network-6: A relay at its quota refused a courier's removal

**Found by** the independent tester of the operator's tools, as a lead.

**Symptom.** The relay kept serving the courier.

**Cause.** The withdrawal of consent was not among the operations that may exceed the quota.

**Fix.** It is now.

**Test.** `crates/gannet-cli/tests/regressions/bundles/courier_removal_is_refused_at_quota.py`
