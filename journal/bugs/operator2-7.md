# operator2-7: `--accept-loss` accepted a loss although the holding relay had not answered

**Found by** the second independent tester of the operator's tools.

**Symptom.** With one of two relays down, or one that is `--operations-only`, `verify --repair` said that no remote has the content, and `--accept-loss` ended the report.

**Cause.** The sync reports such a relay as a warning, or not at all, and the command looked only at its problems.

**Fix.** Both need an answer from every remote of each repository with a loss, including a clone's missing version, which the first fix overlooked. Otherwise the command names the remote, and exits 3 if it was unreachable.

**Test.** `crates/gannet-cli/tests/regressions/custody/accept_loss_ignores_unreachable_relay.py`, also with `--operations-only`, and `crates/gannet-cli/tests/regressions/custody/accept_loss_of_clone_version_ignores_unreachable_relay.py`.
