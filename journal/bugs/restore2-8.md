# restore2-8: `commit -m Purge` counted as a purge

**Found by** the independent tester of the fixes of restore, purge and merged files.

**Symptom.** `restore` refused the deleted files, and said that an admin had purged them.

**Cause.** The message alone identified a purge.

**Fix.** It counts only for inline content, in an admin's operation that only deletes. A commit stores that message with a trailing space. An admin's `commit -m Purge` of small files on release 0.3.0 still equals a purge, and a restore that names each file undoes it.

**Tests.** `crates/gannet-cli/tests/regressions/purge/commit_message_purge_blocks_restore.py`.
