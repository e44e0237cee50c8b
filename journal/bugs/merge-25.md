# merge-25: a pause during a merge became a refusal

**Found by** the independent tester of merging.

**Symptom.** After SIGSTOP for 35 s, one device kept a conflict that others merged.

**Cause.** SQLite's deadline counted the pause, and refusals are cached.

**Fix.** At most 5 s between two checks of the deadline count. The first attempt set the deadline before the copy of the file, so a pause during that copy counted in full; each connection now starts its own. A real timeout is retried at once, and then after 3, 15, 63 minutes and so on. Cost: a hostile database takes its time limit at each of those attempts.

**Tests.** `crates/gannet-cli/tests/regressions/merge/paused_merge_is_refused_permanently.py`.
