# A removed person kept a repository that they had once left

- **Found by** the independent tester of the second membership fixes.
- **How it showed.** A concurrent import granted it again, and no sync ended or named that.
- **Cause.** Every key with an earlier revocation or withdrawal was skipped.
- **Fix.** As the second fix of access-3.
- **Test.** `crates/gannet-cli/tests/regressions/members/removed_person_keeps_repository_that_it_once_left.py`
