# known-A7: `whereis` named an author that had evicted the file

**Found by** the review of the known issues.

**Symptom.** No device had the file, `whereis` listed its author, and `--max-copies 1` omitted it.

**Cause.** Nothing told other members of an eviction.

**Fix.** At its next sync, and otherwise weekly, a device signs a report of its current versions that it has evicted. Not counting any author was rejected, since `report` would then list nearly every file. Cost: the optional body kind 20, with 8 bytes per file, which 0.3.0 forwards and ignores. An author that fetches the file again is still not counted.

**Test.** `crates/gannet-cli/tests/regressions/custody/whereis_names_author_after_eviction.py`.

**Second fix.** `whereis` still counted an author that had run `leave`, after which no sync follows. `leave` now writes the report, and exchanges operations with the former remotes. Cost: up to 10 s without a network. A `leave` that reaches no remote is [limits-6](limits-6.md). A forced one deletes no block, and sends nothing, because that would publish the abandoned work.

**Its test.** `crates/gannet-cli/tests/regressions/custody/whereis_names_author_after_leave.py`.
