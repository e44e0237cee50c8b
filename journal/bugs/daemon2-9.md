# daemon2-9: A repeated Create left a second repository on the relay

**Found by** the independent tester of the daemon.

**Symptom.** A recovery joined two repositories with one name.

**Cause.** Both requests checked the directory before either had created its state.

**Fix.** The daemon runs one creation at a time, and refuses a `.gannet` that is no directory before it contacts the relay.

**Test.** `crates/gannet-cli/tests/regressions/page/repeated_create_leaves_repository_on_relay.py`
