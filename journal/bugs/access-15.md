# A rotation missed a concurrently created repository

- **Found by** the independent tester of membership and erasure.
- **How it showed.** The former key read it, and nothing reported that.
- **Cause.** Nothing compared a repository's key with the directory's.
- **Fix.** A sync that changes the directory warns of it, and each import or `reconcile` fails for it. Only the succession key, which is offline, can install the new key, so the former one reads until `rotate` is repeated.
- **Test.** `crates/gannet-cli/tests/regressions/access/rotation_misses_concurrently_created_repository.py`
- **Still open.** The former key reads that repository's later work. Expected to fail: `crates/gannet-cli/tests/regressions/access/rotation_misses_concurrently_created_repository.py --require-no-access`.
