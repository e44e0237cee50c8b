# operator-20: A relay wrote into an empty mount point

**Found by** the independent tester of the operator's tools.

**Symptom.** A late mount then hid acknowledged content.

**Cause.** Any configured directory without a marker became a new volume.

**Fix.** A path that was a volume at the previous start stays offline until it has a marker. `volumes.txt` keeps that list in backups too. Cost: a replaced disk needs an empty `gannet-volume` file.

**Test.** `crates/gannet-cli/tests/regressions/relay/start_without_mount_hides_held_content.py`, `crates/gannet-store/tests/registration.rs`
