# A device link shared the joining device's earlier repositories

- **Found by** the independent tester of known issues.
- **How it showed.** The linker became a writer of another team's repository.
- **Cause.** Every repository without the linker counted as a later one.
- **Fix.** `joins.json` records the repositories that existed at the join, which are left out. Grants that 0.3.0 made this way stay, and `member list` shows them.
- **Test.** `crates/gannet-cli/tests/regressions/members/device_link_shares_earlier_repositories.py`
