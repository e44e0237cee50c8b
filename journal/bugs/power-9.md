# power-9: After an early power loss, `evict` never worked on a full disk

- **Found by** the independent tester of power loss.
- **How it showed.** The spare files stayed at 0 bytes.
- **Cause.** They were not flushed, and only their existence was tested.
- **Fix.** They are flushed, and written again if their length is wrong.
- **Test.** `crates/gannet-cli/tests/regressions/faults/evict_fails_on_full_disk_after_power_loss.py`
