# operator2-13: Intact volumes were ignored after the data directory was lost

**Found by** the independent tester of the operator's tools.

**Symptom.** Everything was stored twice, and the old copy survived a purge.

**Cause.** Opening did not look for packs that the index lacks.

**Fix.** It indexes them (operator-10), and registers their roots as the history returns (operator-2).

**Test.** `crates/gannet-cli/tests/regressions/purge/purge_misses_volume_after_data_loss.py`
