# upgrade6-5: 0.3.0 changed a migrated home before it refused it

**Found by** the independent tester of upgrades.

**Symptom.** On a migrated home, `leave --force` of 0.3.0 exited with status 1 but forgot the repository, and `pin` stored its rule.

**Cause.** Only the databases had new versions. Those commands write other files before they open one, and a rewrite of `repositories.json` also dropped its new fields.

**Fix.** `repositories.json` has version 3, which opening the home writes. Each command on a repository reads that file first.

**Cost.** Any command of the new build now ends the use of 0.3.0 on that home, even one that opens no database. A 0.3.0 daemon that was left running, against the upgrade steps, then neither commits nor exits (network7-5).
Writing the version only with the migration of the stores would spare `id`, but not `status`, which opens them. `init` also opens them while it holds the home's lock, which that write needs. So it was left as it is.

**Test.** `crates/gannet-cli/tests/regressions/upgrades/old_release_leaves_repository_in_migrated_home.py`
