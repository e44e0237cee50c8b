# leads-9: `restore` returned older content after two concurrent deletions

**Found by** the independent tester of the open leads.

**Symptom.** The draft returned in place of the edit, with a false conflict.

**Cause.** The tree keeps only the targets of the highest deletion.

**Fix.** The last content comes from the history: the versions that no edit supersedes, without those whose deletion precedes another's.

**Tests.** `crates/gannet-cli/tests/regressions/restore/restore_after_concurrent_deletions_returns_older_content.py`, `crates/gannet-workdir/src/tests/conflicts/restore.rs`.
