# After a killed import that ended a role, the device counted as stolen

- **Found by** the independent tester of faults.
- **How it showed.** Importing the role again granted nothing, although the killed import had been repeated.
- **Cause.** The revocation and the directory's withdrawal are in different repositories, and a revocation without a withdrawal is a removal.
- **Fix.** Before it stores a revocation, the import records its id in the repository's file `.withdrawals` in the home. The next import on that device writes the missing entries, if the key has exactly the recorded grants and revocations. Any other removal of the key deletes its record first, since it can have the same id. It costs one durable write per repository with a removal, and one at the next import. A revocation that an earlier release left has no record, and needs `organization restore --device`.
- **Test.** In `crates/gannet-cli/tests/regressions/`: `faults/interrupted_import_blocks_device_as_stolen.py`; `faults/removal_after_interrupted_import_is_final.py` guards the other direction, and passed before too.
