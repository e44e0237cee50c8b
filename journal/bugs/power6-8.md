# power6-8: A compacted device with a restored home could not refill a relay

- **Found by** the independent tester of power loss and disk faults.
- **How it showed.** Every sync exited 3 and advised freeing space, and other devices never got the file.
- **Cause.** The device lacked the blocks of a delta, which its working file cannot give, and only a custodian treated that as damage.
- **Fix.** Any compacted device does so once a remote lacks the version. It then fetches it, or commits the file again if no relay holds it. Cost: that version can conflict with a concurrent edit. A reader cannot commit, and still waits for a holder.
- **Test.** `crates/gannet-cli/tests/regressions/faults/restored_compacted_device_cannot_send_delta.py`
