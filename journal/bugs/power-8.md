# power-8: Power loss in an update stopped a WAL database from syncing

- **Found by** the independent tester of power loss.
- **How it showed.** The log "may belong to another database", although Gannet had written it.
- **Cause.** The checkpoint's timestamps were durable and its pages were not.
- **Fix.** Recovery pairs the log with the file if the two together are the version in the journal.
- **Test.** `crates/gannet-cli/tests/regressions/faults/database_stops_syncing_after_power_loss_in_update.py`
