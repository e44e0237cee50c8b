# remainders-2: lowering a person to reader excludes the work of a concurrent join

**Found by** the independent tester of membership and erasure, as a lead.

**Symptom.** Bob joined as a writer and synced a file. An import that had not received his join made him a reader, and the file left the tree. The status names it, and advises `--widen-cutoff`, which returns the file and also makes him a writer again.

**Cause.** The lowering has a cutoff, which holds none of his operations.

**Fix.** An import's revocation of a writer's invitation is [provisional](../removal-as-a-function.md). If the join arrives in the admin's first sync, that sync widens the cutoff and lowers the device, as if the admin had synced first. Work that arrives later stays excluded, so the link's holder cannot write with the former role at any later time.

**Test.** `crates/gannet-cli/tests/regressions/members/lowering_excludes_concurrent_join.py`.

**Two histories.** (1) Bob joins and writes before the import. (2) The holder of the link learns of the lowering, and then writes the same join and file from the earlier state. Only the times that he chooses differ. The order of arrival would separate some cases, but using it takes an automatic wider cutoff, which makes him a writer again, and a second lowering. Such automatic grants caused [access5-2](access5-2.md), so that was not built. On real processes, the advised `--widen-cutoff` and then `organization reconcile` keep the file and leave him a reader.

**Attempt.** A later build did that in `admit_late_redeemers`: it widened the invitation's cutoff, and at once lowered the device again. The test passed. However, a file that Bob wrote after the import then entered the tree too, and `members/replaced_invitation_admits_one_device.py --reader`, which requires the lowering's cutoff to hold, failed. It was dropped. That case had the same steps as this bug and expected the opposite. It now expects the file, and `--late-reader` checks the cutoff.
