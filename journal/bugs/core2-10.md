# core2-10: a damaged list of requests stopped all downloads, and the repair found nothing

**Found by** the second independent tester of the core.

**Symptom.** After one flipped bit in `ID.requests`, every sync exited 1 and `verify --repair` exited 0.

**Cause.** Neither `verify` nor the repair read a repository's JSON files.

**Fix.** A file that cannot be parsed is damage. `verify` reads the requests, selection, refill state, eviction count, announced relays, accepted losses and the three files of releases. The repair deletes a damaged one, and names the commands to repeat.

**Test.** `crates/gannet-cli/tests/regressions/custody/repair_ignores_damaged_request_file.py`, also with `--selection`.

**Second fix.** A damaged record of member notices still made `status` fail. `verify` now reads, and the repair resets, seven more records. No reset gives access or hides a notice: reviewed members are listed again, an excluded revocation is reported instead of repeated, a device confirms no earlier use and resumes no discovery, and all open invitations are exempt from the revocation at their expiry.

**Its tests.** `crates/gannet-cli/tests/regressions/members/repair_ignores_damaged_member_notices.py`, `crates/gannet-cli/tests/regressions/members/repair_ignores_damaged_membership_records.py`.
