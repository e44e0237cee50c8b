# known-A6a: a purged file blocked the restore of its directory

**Found by** the independent tester of the known issues.

**Symptom.** `restore` exited 1 and returned none of the other files.

**Cause.** It required the content of every deleted file.

**Fix.** Purged and erased files stay deleted, and are named.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purged_file_blocks_directory_restore.py`.
