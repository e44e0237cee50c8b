# Purge and retention

A later member could read a deleted file, and a relay's disk only grew. A relay has no key, so it cannot tell a current version from
an earlier one, and a stolen admin device must not be able to destroy data.

## Who can approve

| Option | Result |
|---|---|
| Any admin that the author did not link, as first designed | A stolen admin adds two admins: one releases, the other countersigns. Neither linked the other. |
| Admins that a replica has known for some time | A relay that withholds the removal lets the attacker wait. |
| **Chains of grants with no device in common** | One device cannot produce both. The cost: admins that the creator added are never independent, so most teams need the recovery key or a command on each device. |

A stolen writer can also supersede files and let an honest admin's retention release the real versions. So a release names the superseding operation, and is void
once that is excluded. The policy is local, because a shared one would let a stolen admin choose what others sign.

## What a release holds

An (operation, root) pair takes 64 bytes, and its keyed hash 16. Finding every other reference to a root needs a scan of the history anyway, so the hash loses nothing.
Membership records keep only the first 80 bytes, or 500,000 references would add 8 MB to each loaded state.

## Freeing space

A hole frees only whole pages. By calculation that is about half of each isolated 8 kB record, so holes alone miss 90%. Rewriting alone would move 1 GiB to erase one block.
Compaction chooses per pack. With 1,000,000 blocks of 8 kB on tmpfs, in the test profile on a loaded machine, one run each, counting the index:

| Erased half | Freed | Time |
|---|---|---|
| Every second block (rewrite) | 99.8% | 61 s |
| The first half (holes and deleted packs) | 100.4% | 40 s |

Peak memory was 179 MB. The command: `GANNET_TEST_BLOCK_COUNT=1000000 cargo test -p gannet-store --test erasure alternating -- --nocapture`.

The simulated disk copies a whole file at each fsync, which rules out simulating every fsync on packs of 1 GiB. So one store takes consecutive faults, and fsyncs are
simulated only in the last 1% of the calls before each. On tmpfs at a load above 100, a run takes 12 to 18 minutes:
`GANNET_TEST_BLOCK_COUNT=1000000 GANNET_TEST_FAULT_INTERVAL=450000 cargo test -p gannet-store --test erasure consecutive -- --nocapture`.

| Interval | Torn power losses, kills | Freed | Note |
|---|---|---|---|
| 700,000 | 3, 1 | 99.8% | |
| 450,000 | 4, 2 | 71.9% | The simulated power loss rewrote every file densely, and so allocated the holes of a finished pack again. |
| 450,000 | 4, 2 | 99.4% | The same product code, on a simulated disk that keeps holes |

A relay sleeps three times as long as each step took. That factor was a guess, and the storm confirms it:

`gannet-bench run storm.toml --skip-baseline --extra-blocks 1000000 --set relay_core_count=2 --set scale=0.1 --set full_device_count=4`, with and without `--release`,
on idle 8-core machines, seeds 8 to 10. Erasing 500,000 blocks takes 3.5 to 5 minutes of index work and then 2 minutes of pack rewriting, so the minute of arrivals was moved across both.
The run without a release has its arrivals at 30 s. Cells are the simulated devices' sync p99 in ms, for office, airport, camp, ship, hut and photo upload.

| Seed | Arrivals | Without a release | With it |
|---|---|---|---|
| 8 | 30 s | 217, 3001, 842, 54855, 22857, 3135 | 215, 3000, 849, 54779, 22864, 3128 |
| 8 | 200 s | | 214, 3001, 849, 54495, 22906, 3127 |
| 8 | 290 s, packs | | 216, 3002, 854, 54938, 22656, 3133 |
| 9 | 30 s | 195, 3203, 760, 50461, 18538, 2462 | 193, 3203, 764, 50805, 18539, 2454 |
| 9 | 200 s | | 196, 3203, 765, 50662, 18539, 2457 |
| 9 | 290 s, packs | | 194, 3200, 786, 50721, 18541, 2466 |
| 10 | 30 s | 243, 2839, 844, 45417, 21017, 1838 | 244, 2839, 851, 44970, 21018, 1847 |
| 10 | 200 s | | 244, 2841, 870, 45012, 21016, 1837 |

The worst rise is 3.4%, against a limit of 10%. The relay wrote between 9 and 79 GB in these runs to free 4 GB, which was not examined.

## Deltas of purged content

An offline edit is a delta of the purged version, so the relay fetched that version again as its base. At first the manual only said to purge again.

| Option | Result |
|---|---|
| The returning device checks before it sends | It pushes in its first flight, before it has read the purge. Waiting costs every sync a round trip. |
| Relays refuse every released base | A kept delta of a version that retention released could never reach a mirror or a wiped relay. So a purge is its own kind. |
| Relays erase every delta of a purged base | That destroys a current version whose author trusted the relay. |
| Replacement roots that are no versions | Not built. Every reader of the tree would need the mapping. |
| **Relays refuse a purged base; the author commits again and releases the originals** | A replica checks the claim against cleartext block headers. The copy is a new version, so it conflicts with a concurrent edit of the original. |

The author also copies its superseded versions, since they are unshared work. Devices still fetch a purged base for a current version,
or a file whose delta reached the relay before the purge would be unreadable until its author returned.

## An author that never returns

Two cases kept purged bytes until a second manual purge, and process tests showed both. A delta that reached the relay before the purge kept its base there, readable by a later member.
A rebased delta names no purged base, so the relay accepted it with whole chunks of the purged version.

| Option | Result |
|---|---|
| An admin's replacement covers other authors' deltas | Devices would erase on one admin's word, and a stolen admin can claim any digest for its copy. |
| An author's replacement covers rebased deltas | A relay cannot check that claim, so a stolen writer could erase its own versions. |
| `purge` pulls first | It would erase work that its dry run never showed, and leaves the interval until its sync. |
| **The device that purged copies them and writes an ordinary purge** | No new trust on devices. Relays, on which custody does not rely, erase such a delta with its approved base. |

The search must not read all versions after each edit. A trigger by path would, for a busy file after `--keep-current`. So a cursor records which logs descend from the
latest purge, and only other operations start a search.

The admin's purge at first would have kept the returning author from replacing its delta, so devices would have needed an approval that they did not need before.
The author now replaces a purged delta too, but only if a kept version of its path has the same digest. Without that condition it would commit purged versions again.

Still open: a relay holds a rebased delta's chunks until the further purge is approved or its grace period ends.

## One rule for every delta

Two mechanisms, the author's and the purging device's, left three cases: a delta that a removal excludes, one whose author and purger both stay away, and
every device's copy until it approved the further purge. Nothing named those versions.

| Option | Result |
|---|---|
| Purge an excluded delta without a copy | Destroys work that `restore` and `--widen-cutoff` promise to bring back, and that no dry run showed. |
| Every holder commits its own copy and trusts only that | No verification, but one operation per holder and version, and a reader could never erase. |
| Devices that are no custodians erase on any writer's word | A stolen writer could then destroy the work of an author that stays away. |
| **Any writer copies, and a device erases once it has verified a copy** | A device loses no content by erasing. It costs a holder the download of a copy that it has not selected. |

Only admins fetch versions that they lack, so that a purge costs other devices' metered links nothing for unselected files. A relay honours another writer's replacement only
if it sees the purged base. Otherwise any writer could make it decline any root. The further purge of a rebased delta is no longer approved locally by itself:
the admin saw a complete purge while relays waited for their grace period.

The relay's own step for purged deltas became a case of `ReleaseCoverage::find_released_roots`, and the simulation got honest purges, replacements and forged copies.
It then found four faults in the new rule, which the process tests had passed:

| Seed | Fault | Fix |
|---|---|---|
| 60 | A writer committed any current version again that it could read only under another root. Copies with different roots then replaced each other without end. | Only a version that a replacement has named |
| 1375 | A root with one purged reference and one replaced reference was never erased, since the purged one had no copy. | An approved reference needs none. |
| 34, 470 | A conflict protected a delta that had partly arrived or that retention had released, and with it the base. | A conflict protects nothing that reaches purged blocks. |
| 596 | A purged working file stayed, unreported, because its successor had not arrived. | It is reported. |

10,000 seeds then passed, with 22,085 copies and 4,567 deltas that the relay erased with their bases. Five faults planted in the new rule fail at seeds 6, 41, 74, 88 and 5,719.
The last leaves a revived version without its copy. The first 2,000 seeds miss it, so planted faults now get 10,000.

A process test found a race: a copy that arrived between the decision and the record of absent roots started no further review. Completeness is now read first.

## Failures

- A trial with 600 MB of photos found three faults. `bundle apply` kept the content of an approved purge without a word. The purging device advised undoing its own deletion.
  A repeated purge released every version again, and so asked every device for another approval.
- Only a change of the history woke the relay's collector, so a root that was stored during an erasure stayed on an idle repository. Storing one now makes the repository due.
- The seeded runs found that a relay declined a device's refill between a removal's arrival and the collector's next poll, and the device kept that answer.
  An offer of a withdrawn root now first applies new references and removals.
- A device that committed or received purged content again neither offered nor fetched it in that sync, because it updated its withdrawn roots last.
- A review found that a purge of a renamed file left the versions under its former name without saying so. It now names that path. Releasing them unasked would also destroy the history of a copy's source.
- A relay first answered a delta of a purged base with `Declined`, which the sender stores. After a removal had cancelled the purge and another device had refilled the base,
  the relay reported no loss, so the delta was never offered again. It now answers `Deferred`.
- A removal reinstated a root at once only if no release covered it any more. One that retention had also released stayed marked as purged until the collector polled, so its deltas were deferred.
- A device kept a `Declined` for a root that it had reinstated, until the relay's collector polled. Reinstating now drops that answer.
- `leave --trust-relay`, `evict` and `compact` dropped a version on the acknowledgement of a relay that a pending release was about to empty.
- Reinstating the released ancestor of a conflict, instead of only keeping it, left the status "not held" for as long as the conflict lasted, since relays decline it.
- Truncating the index's write-ahead log at the end of an erasure removes the prefixes of interrupted transfers. It was reverted once: with it, 6 of 251 runs of
  `relay_declines_the_purged_base_from_a_device_that_cannot_replace_its_delta` failed, and without it 0 of 176. The checkpoint lengthens the interval between marking
  the repository as damaged and its recheck. A temporary sleep there made 2 of 8 runs fail at 300 ms and 8 of 8 at 2 s. None of the three causes was in the erasure:
  - **A missed file.** Until the recheck, a relay is a partial holder, which is asked for blocks in the order of their ids. A hinted delta base that arrived before the delta above it
    was discarded, but stayed in the holder's set of missing blocks. When the root really missed it, it did not become a candidate again, and the sync settled. Any partial holder
    of a chain could cause that. Discarding now removes it from that set. Such a base still crosses the link twice.
  - **A missed acknowledgement.** A write that also ran the recheck sent its receipts before `Invalidate`, so the device could settle and then lose the acknowledgement.
    `Invalidate` now goes first. This was found by reading and reproduced in the engine's simulation, not in the process test. An `Invalidate` from another write
    can still arrive as a sync ends. That sync then reports content as not held, and the next one offers it again.
  - **Purged bytes on the relay** were the test's error. Its edit left the last 4,642 bytes unchanged, and in 1 of 128 runs they contained a whole chunk, which the current version
    shared with the purged one. The edit now reaches the last 4,000 bytes.

  With these changes, 0 of 96 runs failed, 32 each with no sleep, 300 ms and 2 s. Rechecking inside each query was rejected, because the engine sends `Invalidate` only for its own rechecks.
