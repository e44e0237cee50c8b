# check-1: `verify` called an intact store damaged after a clone's operation arrived

**Found by** `gannet-check` in CI (`short_run.rs`, scenario `disks`). It failed in 3 of 14 repeated runs.

**Symptom.** `verify` exited with status 1 and "lost the content of file versions" on a cloned or restored home, which HI-2 says needs no manual step.

**Cause.** The fix of operator-10 took each root that the device's *key* wrote, and that the store lacks, for a loss. A clone writes with the same key.
Its operation can arrive before its content: in an interrupted sync, or while the clone has not uploaded it.

**Fix.** `verify` counts such a root as damage only if this *home* wrote it, or if the store held it and lost it. The writer's lock file keeps the last operation of each log that the home
has left. The other roots are listed as `missing_versions`, with status 0; `status` and `--accept-loss` treat them as before.
The registration's token was rejected as evidence of a lost index, since any kill during a transfer sets it.

**Limit.** The lock file is not flushed, and 0.3.0 recorded only the current log. If the block index is lost too, a version that the home cannot attribute to itself is listed as missing, and not as an error.

**Test.** `crates/gannet-cli/tests/regressions/custody/verify_reports_a_clones_version_as_damage.py`; `loss_in_an_earlier_log_is_reported.py` beside it guards the opposite case.
