# A removed laptop got later repositories

- **Found by** the independent tester of known issues.
- **How it showed.** The phone linked it to a repository that was created after the removal of both.
- **Cause.** One repository was pulled as the witness, and the phone could never pull the removal.
- **Fix.** Every repository that has the other device must be pulled, and none may report this device as removed. Leaving such a repository keeps that result. Cost: linked devices share nothing while one common repository is unreachable. Also fixes access-17.
- **Test.** `crates/gannet-cli/tests/regressions/members/removed_laptop_gets_later_repository.py`
