# The remover's sync revoked a restored person

- **Found by** the independent tester of the second membership fixes.
- **How it showed.** A sync of one repository removed him and excluded his work.
- **Cause.** It acted on a stale directory.
- **Fix.** As the second fix of access-3. A grant without an origin ends only at a change of the directory.
- **Test.** `crates/gannet-cli/tests/regressions/members/remover_sync_revokes_person_that_another_admin_restored.py`
