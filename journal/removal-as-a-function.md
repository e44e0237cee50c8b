# Removal as a function of the history

## The problem

A revocation names one grant, and a role change is a revocation and a new grant. Release 0.4.0 kept a grant that was concurrent with a removal active,
withheld keys from it (`member/concurrent.rs`), and had admins repair it with further operations, guided by the local file `lowered-grants`.
Relays served such a device, and its writes were visible, until an admin synced. Where no repair matched, it stayed: [access11-1](bugs/access11-1.md).

## The rule

[The protocol](../docs/specification/protocol.md#removals) states it. `Membership::decide` computes it, so relays, peers, the tree and key sharing all use one result.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How does the function know that a grant follows a removal? A membership record has no dependencies. | It reads the grant's segment, at admission and at each load, only for a key that was removed. Since 0.4.0 a grant names the revocations of its key, so one read decides. | Storing it in the record needs a migration of every index, and is wrong for a grant of 0.3.0 that arrives before the removal that it knew. A new optional body is not written by 0.4.0. A full ancestor search for any issuer would let a reader make the relay's writer read months of history, so only an admin's grant gets one. |
| Did the remover know the grant? | It did not if an epoch follows the removal in its log, since a removal revokes each known grant first. Otherwise the grant loses access and keeps its work. | An ancestor search from each removal reads back to the key's first grant. Assuming "unknown" would let a relay exclude a member's work by withholding the second of two revocations. |
| Two members remove each other, and the junior's removal overrides the senior's promotion | The senior wins (least fixed point), as on 0.4.0 | With the greatest fixed point, a stolen laptop could fork, remove the admin tablet that had removed it, and so undo its own removal. |
| A removal beyond a lowered role's cutoff | It counts until its author is removed, and excludes no colleague's work | With its own cutoff, a former admin could take every junior's files out of the tree. |
| A removal beyond a removed admin's default cutoff | It counts until the remover's first sync, which a second statement ends | Counting it for good, unless the user gives `--cutoff`: the page's Remove uses the default for a stolen laptop. Its thief could then remove every junior member at any time, and the plain revocations for 0.4.0 would make that permanent. So this one case still depends on a sync, but through the history and not a local file. `status` reports a later one. |
| Histories of 0.4.0 | A cutoff has a scope only if its author stated one, so they keep their meaning. A linked device's removal needs none. | Recognizing each lowering by its pattern would apply, at the upgrade, removals that admins had reviewed and left. |
| The cutoff of the plain revocation for 0.4.0 | What is effective, so it changes nothing on this build | 0.4.0 keeps what the revoking admin had built on, which depends on its order of arrival. |

Admission is unchanged, and the only new body is optional, so histories stay byte-identical in a mixed fleet.
Until an admin of this build syncs, a device of 0.4.0 can show the work of an overridden grant, and can share keys with the tablet of access11-1.

## The enumeration

`removal::` in the library tests runs the product's transactions: 36 actions of two admins, a writer, its tablet, a reader, a newcomer and an invitation, each after any causally closed subset of the
earlier ones, forks included. Each history is checked in every order of arrival and after a reload: the removed key is out, nobody else is, and the plain revocations change no decision.
CI runs every history of two actions and 300 of five. An ignored test runs all 217,204 of up to three, in 98 s on 4 cores. The enumeration found three faults in the first version, none of which the 289 regression cases of this subject showed:

| Actions | Fault |
|---|---|
| 3 | An admin's removal of a laptop, beyond that admin's lowering, excluded the laptop's removal of its tablet. |
| 5 | A laptop that was added again got a cutoff without a scope, since only its former grant had issued anything. |
| 5 | A removal by an overridden admin did not count until the plain revocation made it count. |

The regression cases found one more: a removal beyond a cutoff counted although its author had added the device again. An independent tester found [access12-1](bugs/access12-1.md).

## Lines

The function and the fixes of contests and couriers added 1,863 lines of product source and removed 886. Gone are `member/concurrent.rs`, the file `lowered-grants`, and each caller's own search for overridden keys.
The source grew because the rule covers more, and because relays now need the causal order.
The fixes of organizations, the theft simulation's rules, the ticket migration and the [in-place membership](membership-cost.md) added another 1,021 and removed 408.

The repairs of organizations stay: `removals.rs`, `withdrawals.rs` and `origin.rs`, with their files `checked-origins` and `withdrawals`. They relate a removal in the directory to a grant in another repository, in which
the key may have had no grant to name, so no function of one history decides them. Replacing them needs a removal of a key without a grant, written to each repository of the organization, and 0.4.0 would still need the repairs.
So do `redemption-receipts` and `uncertain-invitations`, which record times.

## What stays

- `has_earlier_revocation` and the epoch test are evidence, not proof. A grant of 0.3.0 that knew a removal of 0.4.0, named none of its descendants and lacked its epoch is now overridden; 0.4.0 guessed from its role.
- A void grant, and the contender that a replica serves, still follow the order of arrival. Neither gives a removed key access.
- A removal that an admin wrote beyond its cutoff ends access at once, but the device's writes and revocations stay effective until an admin has revoked it. So does the work that a concurrent lowering's author held.
- A lowering is not final: a concurrent grant keeps the higher role. One beyond a provisional cutoff is repeated, as before.
- One key's removals times its grants is quadratic. Only a relay's quota bounds that.
- [access2-8](bugs/access2-8.md) and [access2-9](bugs/access2-9.md) stay open. In each, the deciding device holds the same history in a safe and in an unsafe case.
- The enumeration models an import as a named grant in one repository. It has no directory, no wider cutoff, and no statement that ends a provisional scope; only regression cases cover those.
