# access7-5: `verify --repair` ignores a damaged `joins.json`

- **Found by** the seventh independent tester of membership.
- **How it showed.** `join` and `discover` failed with advice about disk space, and `verify` found no error.
- **Cause.** The fix of core2-10 covered only the files of each repository.
- **Fix.** `verify` reports it, and the repair replaces it. The record may have listed removed devices, so the new one lists every linked device as removed, and no inviter. Cost: the user links devices again, and accepts offered repositories.
- **Test.** `crates/gannet-cli/tests/regressions/members/repair_ignores_damaged_join_record.py` and `reset_join_record_gives_linked_device_nothing.py`
