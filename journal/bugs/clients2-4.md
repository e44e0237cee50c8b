# A discovered repository ignored the limits of its relay

- **Found by** the independent tester of clients.
- **Showed.** A daemon downloaded a newly granted repository at full speed from an operations-only, rate-limited relay.
- **Cause.** A new remote inherited settings only from its own repository, which had none.
- **Fix.** A repository that is joined or discovered takes the lowest limits that others have for the same address, and is operations-only if all of them are.
- **Tests.** `regressions/network/discovered_repository_ignores_operations_only_and_limits.py`.
