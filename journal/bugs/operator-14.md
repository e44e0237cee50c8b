# operator-14: An increment omitted a file that its base only listed

**Found by** the independent tester of the operator's tools.

**Symptom.** After a damaged block was left out of a bundle, no later `--since` bundle had the file.

**Cause.** The inventory is written before the blocks are read.

**Fix.** The creation starts again if a listed root has lost a block. Cost: the bundle is written twice then. A bundle that 0.3.0 wrote with that warning must not be a base.

**Test.** `crates/gannet-cli/tests/regressions/bundles/increment_omits_content_that_base_lacks.py`
