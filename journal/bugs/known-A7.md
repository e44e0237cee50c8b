# known-A7: `whereis` named an author that had evicted the file

**Found by** the review of the known issues.

**Symptom.** No device had the file, `whereis` listed its author, and `--max-copies 1` omitted it.

**Cause.** Nothing told other members of an eviction.

**Fix.** At its next sync, and otherwise weekly, a device signs a report of its current versions that it has evicted. Not counting any author was rejected, since `report` would then list nearly every file. Cost: the optional body kind 20, with 8 bytes per file, which 0.3.0 forwards and ignores. An author that fetches the file again is still not counted. One that has run `leave` cannot report.

**Test.** `crates/gannet-cli/tests/regressions/known/whereis_names_author_after_eviction.py`.

**Still open.** `whereis` still counts an author that has run `leave`, so `--max-copies 1` omits files that only the relay has. Expected to fail: `crates/gannet-cli/tests/regressions/known/whereis_names_author_after_leave.py`.
