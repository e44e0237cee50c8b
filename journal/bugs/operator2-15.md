# operator2-15: An offline repair made the next sync revive a colleague's deleted files

- **Found by** the independent tester of the operator's tools.
- **How it showed.** The deleted file returned, and an edited one was in conflict.
- **Cause.** As core-8: the repair's checkout ended the wait for the lost versions.
- **Fix.** That of core-8.
- **Test.** `crates/gannet-cli/tests/regressions/custody/offline_repair_revives_deleted_files.py`
