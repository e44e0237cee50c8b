# The cost of a new member among 14,000

Each admitted membership operation cloned the whole membership log, since older snapshots share it, and then decided every grant again. A relay with summaries also rebuilt its index of that repository's members.

The measure is the relay's CPU time for one whole `gannet sync` that pushes the change, in a repository with 14,000 open invitations. It is the median of 7 syncs, or of 3 for a removal, on a loaded machine. Each row comes from one run with both relays.

| Relay | One file | One new member | One removal |
|---|---|---|---|
| 0.4.0 | 2.1 ms | 47 ms | 93 ms |
| With [the removal function](removal-as-a-function.md) alone | 2.6 ms | 53 ms | 93 ms |
| 0.4.0, second run | 2.7 ms | 59 ms | 96 ms |
| With the changes below | 2.8 ms | 3.7 ms | 68 ms |

So a new member costs 0.9 ms more than a file, and the rest is the connection and the flush.

- Records are shared by `Arc`, and the maps are `LayeredMap`s: a shared base and at most 256 changes of the clone's own. A persistent trie would avoid the copy at every 256th change, but it would be a new dependency, and each load builds these maps from nothing. It was not measured.
- A rank is an ordered key and no index, so an insertion changes no other grant.
- `Membership::try_extend` handles a grant to a new key, a first redemption, and the bodies that decide nothing. Anything else decides again. The [enumeration](removal-as-a-function.md#the-enumeration) compares each extended membership with a reloaded one.

The changes were measured only together. What still grows with the members is one copy of the record pointers and of the ranking, 560 kB. A removal decides everything again, and carries 1.6 MB of seals.
