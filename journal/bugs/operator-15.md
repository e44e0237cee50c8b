# operator-15: `leave` freed nothing on a courier

**Found by** the independent tester of the operator's tools.

**Symptom.** It printed "freed 0 B" and kept all blocks.

**Cause.** It listed the roots from decrypted versions, which a courier has none of.

**Fix.** It lists the roots that the history names. The custody rule still decides for each.

**Test.** `crates/gannet-cli/tests/regressions/bundles/courier_leave_frees_nothing.py`
