# operator-21: A restore without `--repair` served no content

**Found by** the independent tester of the operator's tools.

**Symptom.** The relay started with an empty index beside full packs, and logged nothing.

**Cause.** Opening did not look for packs that the index lacks.

**Fix.** It indexes them (operator-10). Cost: that start reads every pack.

**Test.** `crates/gannet-cli/tests/regressions/custody/restore_without_repair_serves_no_content.py`
