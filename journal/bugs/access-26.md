# access-26: a purge split a shapefile

**Found by** the independent tester of access and purges.

**Symptom.** The parts of one set got different conflict stems, and `resolve --keep` deleted the .dbf everywhere.

**Cause.** The copy of a delta was an operation of its own, and a conflict groups parts by operation.

**Fix.** The copy of a current part is committed in one operation with the other parts of its set. Their content is not stored again.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purge_keep_current_splits_file_set.py`.
