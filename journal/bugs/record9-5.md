# record9-5: A restored, compacted device could not send its own delta that another device had acknowledged

- **Found by** the independent tester of the core and the daemon, in 6 of 24 runs of one load profile.
- **How it showed.** After the relay lost its data, every sync exited 3 and advised freeing disk space. `status` listed the file as `not_held`, and it was never committed again. The working file stayed intact.
- **Cause.** A root that the device wrote after the backup becomes unconfirmed: a released row with a `block_count` of 1. Once any remote has acknowledged it, `list_unconfirmed_roots` omits it, so `confirm_lost_roots` skipped it. `repair_released_roots` takes only a `block_count` of 0. A wiped relay loses its acknowledgement, but that of a device in a direct sync stays, so nothing made the root damaged. The stored state of a failed run had exactly this row and one device's acknowledgement.
- **Fix.** When a remote lacks such a root and the working file cannot give its blocks, `confirm_acknowledged_roots` makes it damaged. The device then fetches it, or commits the file again if no relay holds it, as for power6-8. That also repairs a device that is already in this state. Cost: the new version can conflict with a concurrent edit.
- **Test.** `crates/gannet-cli/tests/regressions/faults/restored_compacted_author_cannot_send_delta_that_peer_holds.py`
