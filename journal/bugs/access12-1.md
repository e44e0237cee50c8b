# access12-1: a concurrent lowering kept a device that a removed one had added

- **Found by** the independent tester of [the removal function](../removal-as-a-function.md).
- **How it showed.** A writer removed its tablet, which then added another device. An admin that had that grant, and not the removal, lowered the writer. The added device stayed a member.
- **Cause.** A removal overrode only grants to which no revocation applied, so the lowering's wider cutoff replaced the removal's. The enumeration had no grant by the removed device.
- **Fix.** The removal still overrides the grants issued beyond its cutoff. The work that the lowering's author held stays in the files; `member remove --cutoff` excludes it.
- **Test.** `crates/gannet-cli/tests/regressions/members/concurrent_lowering_keeps_device_added_by_removed_one.py`, and the enumeration, which now has that action.
