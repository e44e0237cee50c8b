# A removed person's invitation stayed open after a concurrent role change

- **Found by** the independent tester of the second membership fixes.
- **How it showed.** He joined with his original link.
- **Cause.** As access3-1.
- **Fix.** As the second fix of access-3.
- **Test.** `crates/gannet-cli/tests/regressions/members/removed_person_joins_after_concurrent_role_import.py`
