# operator-5: Open connections undid `relay drop`

**Found by** the independent tester of the operator's tools.

**Symptom.** A daemon or a mirror uploaded all blocks again within seconds.

**Cause.** The rules were consulted only when an exchange opened.

**Fix.** The block store declines the roots and refuses the blocks of a dropped repository, whatever the connection. `--undo` expires the senders' records of that. Each start deletes such blocks again, as after a restore.

**Test.** `crates/gannet-cli/tests/regressions/relay/relay_drop_is_undone_by_open_connections.py`
