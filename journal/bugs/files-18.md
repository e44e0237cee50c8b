# files-18: `--confirm-deletion` covered an unlisted file

**Found by** the independent tester of working files.

**Symptom.** A file that was restored before `status`, and went missing after it, was deleted.

**Cause.** The id hashed every path that was ever held.

**Fix.** It hashes the listed paths. Cost: an id that was printed after one file came back is void once another does, and `status` prints the new one.

**Tests.** `crates/gannet-cli/tests/regressions/files/confirm_deletion_covers_unlisted_file.py`.

Its other half, a kill before a truncation, is in [power-11](power-11.md).
