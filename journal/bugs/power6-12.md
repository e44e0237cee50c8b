# power6-12: A failed `init` left a directory in which no command worked

**Found by** the independent tester of power loss and disk faults.

**Symptom.** The repeated `init` said "already the working directory", and `status` that the home lacks the repository. After a kill, the repeated `init` could leave two registered repositories.

**Cause.** `init` registered the repository and then wrote the marker. A failure undid only the registration.

**Fix.** The registration is the last step. `init` and the daemon's page remove a marker whose repository is not registered and has only its creation in this home, which also repairs the directories that the bug has left. `creation.lock` in the home keeps concurrent calls apart.

**Limit.** `organization create` is [limits-13](limits-13.md).

**Tests.** `crates/gannet-cli/tests/regressions/faults/failed_init_leaves_unusable_directory.py`, `crates/gannet-cli/tests/regressions/faults/interrupted_init_registers_two_repositories.py`
