# core-9: A busy mirror made a relay refuse new repositories

**Found by** the independent tester of the core.

**Symptom.** Every first push of over 256 operations ended with "the relay is catching up".

**Cause.** A repository that the mirror had not compared counted as awaited while any exchange with the mirror was pending.

**Fix.** Only a pending first exchange of some repository counts.

**Test.** `crates/gannet-cli/tests/regressions/relay/busy_mirror_blocks_new_repository.py`
