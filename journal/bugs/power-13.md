# power-13: Recovery from a stale journal installed another file's bytes

- **Found by** the independent tester of power loss.
- **How it showed.** After a failed fsync and power loss, `report.odt` had the content of `video.mp4`.
- **Cause.** Staging slots were emptied and reused while the clearing of the last journal was not durable.
- **Fix.** The state is synced before any slot changes. A database update counts as done only by positive evidence: its renamed slot, its schema cookie or its content, and no longer by a missing slot. Cost: one fsync for each batch of a checkout.
- **Test.** `crates/gannet-cli/tests/regressions/faults/stale_journal_installs_another_staged_file.py`, `gannet-workdir tests::database_writers::recovery_does_not_take_a_missing_slot_for_a_committed_update`
