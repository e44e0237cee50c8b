# `discover` joined a repository that the device had left

- **Found by** a developer, from a lead of the tester of membership.
- **How it showed.** It did so after a failed `discover`, a `clone` and a `leave`.
- **Cause.** The mark of an interrupted discovery stayed.
- **Fix.** `leave` clears it.
- **Test.** `crates/gannet-cli/tests/regressions/members/discover_rejoins_left_repository.py`
