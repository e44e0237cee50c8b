# operator-18: A second repair skipped the versions that a killed one had not registered

**Found by** the independent tester of the operator's tools.

**Symptom.** Two of six unpushed versions never reached the relay, and the status was `safe`.

**Cause.** Roots were registered only by the run that had recovered blocks.

**Fix.** The need to register is stored with the recovered blocks (operator-1), and every repair, `verify`, `status` and sync honours it.

**Test.** `crates/gannet-cli/tests/regressions/custody/interrupted_repair_skips_unpushed_versions.py`
