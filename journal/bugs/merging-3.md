# merging-3: ids from a database whose update waited for its application were not checked

**Found by** the developer of the merge fixes.

**Symptom.** They named other features after the update.

**Cause.** That of merge3-3.

**Fix.** That of merge-5.

**Tests.** `crates/gannet-cli/tests/regressions/databases/ids_copied_from_open_database_are_not_checked.py`.
