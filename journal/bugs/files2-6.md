# files2-6: After a home restore without an uplink, a file was never sent

- **Found by** the independent tester of the fixes in working files.
- **How it showed.** Bundles omitted the only copy of a file for as long as the relay was unreachable.
- **Cause.** Since the fix of core-8, only an exchange with a relay ended the wait for a lost version.
- **Fix.** A whole bundle ends it too, and so does a complete exchange with a device once no other remote can still complete one. Cost: if that device is behind, a file that a third one has since deleted or edited becomes a conflict, as in 0.3.0. `gannet commit` alone still waits, because it cannot tell the only copy from a file that a colleague has deleted.
- **Test.** `crates/gannet-cli/tests/regressions/custody/restored_home_never_sends_files_without_relay.py`, `crates/gannet-cli/tests/regressions/custody/restored_home_never_sends_files_to_a_peer.py`
