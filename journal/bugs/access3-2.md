# A removed person joined with a concurrently imported device

- **Found by** the independent tester of the second membership fixes.
- **How it showed.** Its invitation stayed open.
- **Cause.** The remover recorded the keys that it knew, not the person.
- **Fix.** As the second fix of access-3.
- **Test.** `crates/gannet-cli/tests/regressions/members/removed_person_joins_with_concurrently_imported_device.py`
