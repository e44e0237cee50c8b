# files-9: a deletion against a blocked update listed no conflict

**Found by** the independent tester of working files.

**Symptom.** The old name returned with the edit, the renamed file lacked it, and the verdict was `safe`.

**Cause.** No deletion was written if the file's base was no longer live.

**Fix.** It is written with that base if the path now has other content.

**Tests.** `crates/gannet-cli/tests/regressions/files/rename_after_blocked_update_lists_no_conflict.py`.
