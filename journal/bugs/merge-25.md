# merge-25: a pause during a merge became a refusal

**Found by** the independent tester of merging.

**Symptom.** After SIGSTOP for 35 s, one device kept a conflict that others merged.

**Cause.** SQLite's deadline counted the pause, and refusals are cached.

**Fix.** At most 5 s between two checks of the deadline count. The first attempt set the deadline before the copy of the file, so a pause during that copy counted in full; each connection now starts its own. A device that is really too slow still refuses until `resolve --merge` or a new version.

**Tests.** `crates/gannet-cli/tests/regressions/merge/paused_merge_is_refused_permanently.py`.

**Still open.** A real timeout is cached as a refusal. Expected to fail: `crates/gannet-cli/tests/regressions/merge/paused_merge_is_refused_permanently.py --throttled`.
