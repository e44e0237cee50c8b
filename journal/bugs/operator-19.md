# operator-19: A relay denied holding the files of a returned volume

**Found by** the independent tester of the operator's tools.

**Symptom.** The author's status stayed `cannot_supply`, although a clone got every file.

**Cause.** Nothing measured the lost roots again.

**Fix.** A volume's return makes the registration of its repositories due (operator-1).

**Test.** `crates/gannet-cli/tests/regressions/relay/returned_volume_is_not_acknowledged.py`, `crates/gannet-store/tests/registration.rs`
