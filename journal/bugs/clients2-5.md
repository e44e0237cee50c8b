# clients2-5: Another repository's former token blocked a creation

**Found by** the independent tester of the clients.

**Symptom.** `sync --all` exited 1, and advised the token that the repository had.

**Cause.** One connection serves all repositories, and presented the first token.

**Fix.** If a creation is refused for the token, the device connects again with the next. Cost: one connection per outdated token, only then.

**Test.** `crates/gannet-cli/tests/regressions/network/former_token_of_another_repository_blocks_creation.py`
