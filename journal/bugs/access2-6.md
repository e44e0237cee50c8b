# `member remove --all` removed a colleague from an unrelated repository

- **Found by** the independent tester of the membership fixes.
- **How it showed.** Carol, whom Bob had added to one repository, also lost one to which an admin had added her.
- **Cause.** Any operation counted as accepting a link, also after a plain `member add`.
- **Fix.** Only a device that used a `device link` is followed into other repositories. Any other is listed there as staying.
- **Test.** `crates/gannet-cli/tests/regressions/members/remove_all_removes_colleague_from_unrelated_repository.py`
