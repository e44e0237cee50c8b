# A reader's repeated grants and revocations of one key took cubic time

- **Found by** the independent tester of hostile input.
- **How it showed.** 800 grants and 400 revocations cost each member 15 s in a sync, and again in the next commit.
- **Cause.** `OverriddenGrants::find_until` read the history between each pair of a grant and a removal.
- **Fix.** `AncestryCache` reads each segment once, and resumes each descendant's scan. The comparison of pairs is still quadratic, in memory.
- **Test.** In `crates/gannet-cli/tests/regressions/`: `members/repeated_grants_stall_commits.py`.
