# known-A6b: the advised `restore --deleted-since` undid a pending purge

**Found by** the independent tester of the known issues.

**Symptom.** The purged file returned on every device, and nothing said so.

**Cause.** The restore ignored purges, and the notice knew only applied ones.

**Fix.** Both read the purges from the history. A purge of inline content has no release, so the message of its deleting commit identifies it. Only a restore that names the file undoes a pending purge.

**Tests.** `crates/gannet-cli/tests/regressions/purge/advised_restore_undoes_pending_purge.py`.
