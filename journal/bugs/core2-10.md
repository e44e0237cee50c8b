# core2-10: a damaged list of requests stopped all downloads, and the repair found nothing

**Found by** the second independent tester of the core.

**Symptom.** After one flipped bit in `ID.requests`, every sync exited 1 and `verify --repair` exited 0.

**Cause.** Neither `verify` nor the repair read a repository's JSON files.

**Fix.** A file that cannot be parsed is damage. `verify` reads the requests, selection, refill state, eviction count, announced relays, accepted losses and the three files of releases. The repair deletes a damaged one, and names the commands to repeat. It does not reset the records of invitations, removals and member notices, because their default could give access or hide a notice; an error names such a file.

**Test.** `crates/gannet-cli/tests/regressions/core/repair_ignores_damaged_request_file.py`, also with `--selection`.

**Still open.** A damaged record of member notices makes `status` fail and advise `verify --repair`, which finds nothing. Expected to fail: `crates/gannet-cli/tests/regressions/core/repair_ignores_damaged_member_notices.py`.
