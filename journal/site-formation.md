# Where a site loses time and bytes

A temporary trace recorded every message, role and uplink packet, with one group of `field-day.toml` or `storm.toml` at a time.
Unless a line says "idle", the machine's load average was 70 to 250, so **its timings are invalid**. Bytes and the order of events still count.

## The storm's ships: a fault of the generator

Simulated ships took 21 to 26 s. The wrong guess was the relay's division of the capacity among a site's connections. A simulated device ran a single sync,
which the product never combines with site sharing. So its `Follow` was not checked again when a neighbour delivered, and its leader disconnected first.

| Ten ships, one run each, site rules unchanged | Median s | Worst s | Wire bytes over the floor's |
|---|---|---|---|
| Single syncs | 9.9 | 22.7 | 1.63 |
| They stay until the site has finished | 8.0 | 28.4 | 1.15 |
| **Live remotes, as in a daemon** (at a higher process priority) | 4.1 | 8.4 | 0.96 |

## Offers

With one leader, offers were the largest kind of message upward on a ship: 198 to 213 kB of about 500, for three ships, with 187 to 221 kB of receipts.

| Option | Verdict |
|---|---|
| The leader forwards its receipts | A neighbour could then fake "held". |
| One digest of all unacknowledged roots | The relay cannot tell which set is meant: a device lacks superseded versions. |
| **4-byte prefixes, and a digest of the full ids in the answer** | 32 to 44 kB up and 18 to 37 kB down. Three huts: 67 to 89 kB up before, 13 to 24 after. |

Offers follow the work, so this saves bytes and almost no work time.

## Faults in the traces

The gains were not measured one by one, except where a figure is given.

| Seen | Cause | Change |
|---|---|---|
| A second leader started 0.7 s after the first | A device does not answer its own mDNS query, so nobody dialled the first one | It announces itself with each query |
| A leader whose flight had left lost a tie | The key decided | Its join number falls by 1 when it starts |
| Four leaders in a hut, 90 s instead of 16 | Discovery took over 250 ms | The wait is R/2, up to 1 s |
| All local connections of a hut closed for 1.8 s in a sync | Their mDNS records expired, since the refresh fell in an outage | A connected peer stays |
| A leader finished an outdated exchange first, for 8 s | On 22 kbit/s a connection outlives an outage of 35 s | A neighbour's return ends the allowance for a queue |
| Followers outlived 70 s | They remembered a handshake behind the leader's flight as the round trip | At most 1.5 times the probe's |
| A follower timed its leader out after 4 s | It kept 190 MB/s from an earlier path, and never sends enough to measure | Another round trip clears the capacities |
| A second `Open` or `Follow` per repository | A change during the first exchange always needed a pull | Decided when the next one starts |
| A chain came at one delta per round trip, each twice | A partial holder randomizes requests, and an early hinted block is discarded | Hints keep their order: 4 round trips instead of 30 |

## 32 daemons

`workloads/large-site.toml` on 32 idle cores, seeds 101 to 103, in turn with f79097c. Most devices briefly took themselves for the leader and exchanged with
every neighbour: at 14 daemons the local network carried about 4 times the needed segments. Up to 87% of the emulator's packets were then late, and 10% to 16% at the end.

| Build | Worst s | Device CPU s |
|---|---|---|
| f79097c, first and second series | 16.4, 16.5, 12.0; 14.3, 14.8, 13.9 | 91, 113, 38; 90, 71, 67 |
| The changes above without the announcement and the hints, and a follower waits for a new neighbour's statement | 16.4, 20.5, 15.3 | 100, 143, 66 |
| **All, and local exchanges wait 100 ms after the latest new neighbour and 40 ms after the join** | 12.5, 13.9, 11.9 | 43, 58, 34 |

## What remains

- **Huts are bound by their payload.** One window with a single leader had a floor of 41 kB and 18.1 s, and took 32.8 s. The leader sent 21 kB of operations
  and 32 kB of deltas, one per save, and the three followers about 10 kB of packets beyond their first flights. Payload, headers and two round trips alone are 1.3 floors.
  Seeds 5 to 7 had medians of 1.69, 2.42 and 1.26 floors before, and 1.71, 1.55 and 1.44 after. The 2.42 includes the stall below, so no gain in time is shown.
- Followers query the relay for every root that their leader is about to get, which is 5% of a hut's messages upward.
- A hut's connection can still survive an outage. With seed 7, three did and the fourth device found no neighbour in time: 57 s, or 3.6 floors.
- Every pair of neighbours still exchanges each repository once per connection.
- On the loaded machine, listing the network interfaces blocked all daemons at once for 5 to 22 s in some runs. No site forms meanwhile, and each device downloads alone.
