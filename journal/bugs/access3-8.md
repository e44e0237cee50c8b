# A removed person kept a concurrently created repository

- **Found by** the independent tester of the second membership fixes.
- **How it showed.** No sync ended the grant after `discover` or `report` had pulled it.
- **Cause.** The check ran only in a sync that received operations.
- **Fix.** A sync also runs it for grants that this device has not checked.
- **Test.** `crates/gannet-cli/tests/regressions/members/removed_person_keeps_concurrently_created_repository.py`
