# store2-5: A move never ended if the old relay had a dropped repository

**Found by** the independent tester of the fixes to the block store and the relay.

**Symptom.** `gannet_mirror_pending_repositories` stayed at 1.

**Cause.** The old relay announces the repository and then answers that it lacks it, and the fix of operator2-2 counted every failure as pending.

**Fix.** That answer is not pending, unless the mirror's URL names the repository. The metric is at least 1 until an exchange has succeeded, since a blocked key gets the same answer.

**Test.** `crates/gannet-cli/tests/regressions/relay/move_never_ends_with_dropped_repository.py`
