# Block scheduling

## Problem

One mechanism has to move blocks from a relay, to a relay, between mirrors and from peers that vanish
without notice, hold only part of a file, or send corrupt bytes. Links range from 22 kbit/s to
loopback. The common case, a sync with no block work, must cost nothing.

## Method

Unless stated otherwise, figures come from the simulation in `crates/gannet-sync/tests/blocks`
(`cargo test -p gannet-sync --test blocks -- --show-output`), at commit 4d456c4. It models rate and
delay, but no loss and no slow start. Each alternative is the shipped code with one rule disabled by
a one-line change, so each row is that rule's gain by itself. No alternative had code of its own.

## The window

A request is cheap for the holder, so the first guess was that a large fixed window would do.

| Window | 100 Mbit/s, 600 ms | Small files, 10 Mbit/s, 600 ms | Three sources, 0.2 to 100 Mbit/s | Notes behind a video, 2 Mbit/s | Seed's upload for two fetchers |
|---|---|---|---|---|---|
| Fixed 256 KiB | 3% of the link | 28% | 38% | 1.7 s | 1.04 copies |
| Fixed 2 MiB | 20% | 97% | 89% | 8.0 s | 1.07 |
| Fixed 64 MiB | 87% | 97% | 2% | 191 s | 2.00 |
| **Rate × (3 round trips + 200 ms)** | 82% | 97% | 97% | 1.7 s | 1.08 |

A request that is sent can no longer be reordered, so an oversized window defeats every ordering rule.
The measured window loses 5 points on the long fast link while it grows. The 2% also exposed a bug in
reassignment (`bugs-blocks.md`), so that cell overstates the cost of a large window.

## The other rules

| Rule | With | Without | Scenario |
|---|---|---|---|
| Move a slow source's requests to an idle one | 97% of capacity | 13% | three sources |
| | 99.0% | 97.6% | intermittent and corrupt holders |
| Declare a silent source stalled | 1.25 s | 1.25 s | one of two sources falls silent |
| Complete holders take blocks that no partial holder has | file completes | file does not | the only holder of a quarter of a file leaves early |
| Random choice among those blocks | 1.08 copies | 2.00 | two fetchers, one seed |
| Request from a relay before it answers the query | 0.61 s | 1.21 s | one small file, 600 ms |
| Offer to one relay at a time | each byte once | 1.9 times | 600 files, two mirrored relays |

The stall rule gained nothing here, which was a surprise: a silent source's estimated rate decays so
fast that the slow-source rule fires first. It stays because that rule needs an idle alternative, and
because a relay uses the stall to stop waiting for a dead mirror.

"A relay prefers its mirror to a device's uplink" showed no gain at first, because the mirror finished
each small file before the device's second offer arrived. It matters only for a file that the mirror
is still fetching, so the test now has one: without the rule, 0.41 MB of that 5 MB file cross the uplink twice.

Not built: requesting the last blocks from every source at once, as BitTorrent does. It wastes a
window per source on links that are paid by the byte. Moving a request keeps its received prefix instead.

## Acknowledgements

The first plan was a cursor per (remote, repository), as for operations. Checking 500 of them would
cost kilobytes on every sync. One stamp per block store costs under 20 bytes in total.

With one stamp, a single rotten block on an 80 TB relay would make 14,000 devices offer every root
again. So losses have their own cursor, and the reply names only the repositories that still lack a
lost root. Sending the lost roots themselves was rejected: after a lost volume the list is unbounded,
and it would be repeated on every sync until a holder appears.

Two races came out of reasoning about this, and each has a test: a receipt from before a rollback that
arrives after a newer connection's check (`Stamp::merge`), and a block lost between the scheduler's
lookup and the commit (the writer walks the tree again).

## Bans

Two requirements conflict: a corrupt peer gets no new request, and a banned sole holder is probed.
While the honest holders are offline, the corrupt one is the only holder *connected*. So a device
counts every holder that it has ever heard claim the root, and that knowledge is stored. A relay is
the exception in both directions, because there may be no other path.

## Does the simulation catch faults?

| Deliberate fault | Scenario tests that fail | First failing random seed |
|---|---|---|
| The scheduler skips the block hash | 6 | 8 |
| `VerifiedBlock::verify` accepts anything | 6 | 8 |
| Every stamp is valid | 3 | 4 |
| Losses are not reported | 0, then a test was tightened | 35 |
| No walk before a root is complete | 0 | 84 |
| Requests are served without a grant | 1 | 49 |
| A mixed block blames its last source | 1 | none in 400 |
| A concurrent stamp is overwritten | 0, then a test was added | none in 400 |
