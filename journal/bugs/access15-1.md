# access15-1: a role change kept a device that a removed one had linked

**Found by** seed 1714 of `testing/load/removal_load.py`. Release 0.4.0 has it too.

**Symptom.** Bob, an admin, lowers a lost tablet and removes it. The tablet adds a device. Alice has that grant, lacks Bob's changes, and lowers the tablet too.
The tablet loses access, but the added device stays a reader.

**Cause.** The first guess, that Alice's wider cutoff decides in `is_beyond_earlier_cutoffs`, was wrong: Bob's lowering does exclude the tablet's grant.
But `member role` also lowers the linked devices, so Alice gives the added device a grant of her own. A removal overrode such a role change only if it *named* a grant above the link,
and Bob's names the tablet's reader grant. Two more histories have the same cause: the link is under a concurrent grant of the tablet, or under a role change that the removal overrides.

**Fix.** A role change inherits each removal that ends its links, through any grant above them: [the rule](../../docs/specification/protocol.md#role-changes-of-links). It ends access and excludes no work, since the remover may have known the role change.

| Rejected | Why |
|---|---|
| A role change counts only while its link is issued | A lowering alone would then remove devices, also in stored histories without any removal. |
| A removal also names the revoked grants of its key | It repairs no stored history, and cannot name a concurrent grant. |
| Reading whether the remover knew the role change | It is an ancestor search at each load, back to that role change. |

**Upgrade.** Membership is decided in memory at each load, and the new overrides exclude no operation, so nothing stored is recomputed.
Release 0.4.0 keeps the device until an upgraded admin has synced, which writes the plain revocation and starts an epoch.

**Why the tests missed it.** The enumeration's check would have failed, but the history has four actions. It was exhaustive up to three, and sampled 300 histories of five.
It also had no role change of the added device, and its check took any action on that device for an admission. The theft simulation changes no role and checks content, so it cannot reach this rule. It is unchanged.

**Tests.** `crates/gannet/tests/library/removal.rs` now enumerates four actions on a linker, samples six, and has a directed history for each case and for the links that must stay.
An ignored test runs all 89,137 histories of up to four of ten such actions.
`crates/gannet-cli/tests/regressions/members/two_lowerings_keep_device_added_by_removed_one.py` runs the symptom, and
`crates/gannet-cli/tests/regressions/members/old_release_keeps_role_change_of_excluded_link.py` runs it with 0.4.0 and across an upgrade.

**Limits.**

- If a lowering excluded a link and a concurrent role change kept the device, any later removal of the linker ends that device, even if the remover knew it. Its work stays, and `member add` admits it again.
- If one of two concurrent removals keeps a link under a grant that the other lacked, the device stays, but the other overrides its promotions. A link is decided after the grants that outrank it.
- A device that an admin added with `member add` is no link. Another admin's concurrent role change of it counts as that admin's own grant, as before.
