# leads-15: `apply` of an earlier release appended to a migrated home

**Found by** the independent tester of the leads.

**Symptom.** `apply` of 0.2.0 exited with status 0 and wrote an operation, although the manual says that an older build changes nothing.

**Cause.** An inline file needs only the history, whose index had the same format version in every release since 0.2.0.

**Fix.** The history index has version 3, with the same tables. A later release must raise it whenever it migrates another database of the home.
The first attempt kept an upgraded relay from starting on a full disk (store2-6), so that case keeps version 2 until a later start.

**Test.** `crates/gannet-cli/tests/regressions/upgrades/old_release_appends_to_migrated_home.py`
