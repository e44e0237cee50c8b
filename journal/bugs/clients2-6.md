# `sync --all NAME` applied one repository's operations-only setting to all

- **Found by** the independent tester of clients.
- **Showed.** Exit status 0 with no content sent.
- **Cause.** The name selected the first repository's settings.
- **Fix.** Each repository's own setting for that address applies. One without the remote is operations-only if all that have it are.
- **Tests.** `regressions/network/sync_all_by_name_applies_operations_only_to_every_repository.py`.
