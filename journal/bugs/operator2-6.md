# operator2-6: A volume and its copy lost blocks at each restart

**Found by** the independent tester of the operator's tools.

**Symptom.** A plain restart dropped acknowledged blocks.

**Cause.** The volume's one stored path alternated between the two directories.

**Fix.** The store refuses to open with two directories that have one marker, and names both.

**Test.** `crates/gannet-cli/tests/regressions/relay/copied_volume_loses_blocks_at_restart.py`
