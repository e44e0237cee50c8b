# known-B9: A restored relay reported a match before its mirror had reconnected

**Found by** the independent tester of the known issues.

**Symptom.** For about 0.5 s a sync exited 0 and was `safe` without acknowledged work.

**Cause.** A relay that does not name its mirror had no record of it after a start.

**Fix.** It records in an empty file, in the data directory and beside the identity, that a relay has followed it, and then waits for that relay as for one that it names. Cost: syncs in the first 2 s after such a start wait.

**Test.** `crates/gannet-cli/tests/regressions/relay/restored_relay_reports_match_before_mirror.py`
