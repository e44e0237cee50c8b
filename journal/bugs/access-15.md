# A rotation missed a concurrently created repository

- **Found by** the independent tester of membership and erasure.
- **How it showed.** The former key read it, and nothing reported that.
- **Cause.** Nothing compared a repository's key with the directory's.
- **Fix.** A sync that changes the directory warns of it, and each import or `reconcile` fails for it. Only the succession key, which is offline, can install the new key, so the former one reads until `rotate` is repeated.
- **Test.** `crates/gannet-cli/tests/regressions/members/rotation_misses_concurrently_created_repository.py`
- **Second fix.** Revealing a successor needs no authority, so an admin copies it from the directory, and writers seal nothing to a key whose successor is revealed. The former key stays a member, can remove devices, and gets keys from writers of 0.3.0, until `rotate` is repeated. The report stays until then.
- **Its test.** `crates/gannet-cli/tests/regressions/members/rotation_misses_concurrently_created_repository.py` with `--require-no-access`
- **Limit.** With release 0.3.0, the former organization key can remove members of a repository that was created concurrently with a rotation, until `rotate` is repeated. The program of 0.4.0 refuses that, so the script was deleted with the support for 0.3.0. A former holder with another program can still do it, as the manual says.
- **Why no fix is possible.** In that repository the former key is the organization's key until the succession key signs there, and that key is offline. Devices and relays of 0.3.0 apply its removals, also after an unknown critical body. If only later releases ignored them, the two would compute different members from one history.
