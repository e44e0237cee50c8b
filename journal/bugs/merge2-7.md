# merge2-7: a reused id got another row's edit after a restore of a merged file

**Found by** the independent tester of the merge fixes.

**Symptom.** After `restore --at` a merged file and a new import, a colleague's note was on an unrelated row.

**Cause.** A restore was recognized by the digest of an ancestor, and a view is no version.

**Fix.** An edit of a database view records that view's digest in its lineage, which costs about 45 bytes that release 0.3.0 ignores.

A restore is also recognized by its message, which covers edits by release 0.3.0, lineages that are not recorded and views that nobody edited.

**Tests.** `crates/gannet-cli/tests/regressions/merge/reused_id_after_restore_of_merged_file.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
