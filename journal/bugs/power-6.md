# power-6: A sync after an interrupted clone into a copy published outdated files

- **Found by** the independent tester of power loss.
- **How it showed.** A deleted file returned, and each outdated file was a conflict.
- **Cause.** The marker preceded the adoption, and any later command registered the directory without it.
- **Fix.** The state database has a variable `IsInitialized`, written with the adopted records. Until then, taking the lock adopts. This also covers a deleted or repaired `state.sqlite`. Cost: one more scan in a new directory.
- **Test.** `crates/gannet-cli/tests/regressions/faults/interrupted_clone_publishes_outdated_copy.py`, `gannet-workdir tests::durability::outdated_files_are_no_edits_after_the_records_are_lost`
