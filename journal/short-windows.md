# What a short window carries

The goals for [classes](transfer-classes.md), [previews](previews.md) and [equal content](equal-content.md), measured again with files and link seeds that no change had used.
"Before" is release 0.4.0. Rows marked † are `GANNET_MEASURED_SEED=11 cargo test -p gannet-cli --test process links::order::measurements -- --ignored --nocapture`, on 700 kbit/s and 600 ms unless stated.
They are one run each, of real daemons; the join is the `join` command. All but the join used a development build on a machine with a load of about 60, where the link sets the time.

| Case | Before | Now | Goal | Result |
|---|---|---|---|---|
| † A 200 kB save during one's own photographs, on VSAT (mean of 40) | 30 s | 5.5 s; idle 4.7. Down 2.8; idle 2.2 | Idle plus 1.2 s | Holds |
| † The same on Certus | 85 s | 13.7 s; idle 9.7. Down 12.7; idle 10.8 | Idle plus 1.6 s | **[Missed](#certus)** by 2.4 and 0.3 s |
| The worst work time of a camp that uploads photographs | 19 floors at p99 | 12.5 of 75 syncs; a ship 1.57 of 48 | 1.5 floors plus 100 ms | **[Missed](#camps)**. 47 of the ships' 48 meet it. |
| † A 4.5 MB PDF behind 365 photographs. Its bytes take 51 s. | About 29 windows | 57 to 60 s in four cases | The first window | Holds |
| † A default join of 3 GB, until 8 MB of datasets open | Over 11 minutes | 103.6 s, or 1.12 times their 92.8 s | 1.25 times | Holds |
| † Previews of 365 photographs | Never | After 0.22% of their bytes, in 15 s | 2% | Holds |
| † The office asks for one | Impossible | It was the next, 3 times of 3 | The next | Holds |
| Documents after media has used the budget | Blocked | Sent, in a test of `sync` with its usual files | Sent | Holds |
| † A file of 7.1 s that is rewritten every 3 s | No version | 5 versions a minute up, 7 down; the last after 2.2 and 1.7 transfer times | 3 | Holds |
| An unchanged `sync` beside 50,000 waiting files | 4.1 MB | 435 bytes | 5 kB | Holds |
| Received by `sync` or `join` for 30 to 162 MB that the device has: `--adopt`; a key change; another repository; two equal imports; both across a key change | All of it | 0.02%; 0.02%; 0.77%; 0.77%; 0.73% | 1% | Holds, but [one upload repeats](#equal-imports) |
| Media time with 122 daemons | 1.21 floors, and 9.1 at p99 (full size) | 1.18, 1.78 at p90, and 8.4 at worst; 79 of 97 within 1.5 | 1.15; 1.5 at p99 | **[Missed](#media-time)** |

The rows of the main job are [the 122-daemon command](field-season-after-first-changes.md#command-and-hardware) with seed 5309 at `71a234f0`, on 32 idle cores, without LTO. It had no violation.
**By the generator's rule its timings are invalid,** since the link emulator's thread reached 97%. Two valid runs, an hour of changes earlier, gave these medians of media floors with seeds 4701 and 4703:
offices 1.19 and 1.22, Wi-Fi 1.20 and 1.19, camps 1.13 and 1.11.

## What stands in the way

### Certus

Its rate falls to a quarter for 5 s at a time. A trace of the block messages shows two costs.

- **Bytes in the network.** From the `Cancel` until the first `Absent`, 20 to 90 kB of a photograph still arrived, in 1.2 to 5.3 s. On VSAT that takes 0.9 to 1.1 s. The save's announcement waits in the same queue.
- **Replaced connections.** Three of eight uploading daemons reconnected after 47 s and again 23 s later, which are the times of a trial of TCP. That was not confirmed. One of them then had a queue of 3 to 7 s, and saves of up to 24 s.
  Above the time of its bytes, the median save takes 4.9 s and the p90 15.6 s, against 2.4 and 4.6 s when idle.

Not built: pausing media from the announcement until the request. It would save one of the two waits in the queue, but needs a timeout, since a relay that asks its mirror sends no request.

### Camps

The same run with `media_count = 0`, whose timings are valid:

| | Floors p50; worst | Within the goal | Largest shares of the fastest 90% |
|---|---|---|---|
| With media | 3.35; 12.5 | 28% | Disk 27%, sending 23%, round trips 16% |
| Without | 2.26; 7.7 | 43% | Disk 40%, round trips 24%, computing 13% |

The floor is about 190 ms, so a camp misses the goal without any photograph. Its four worst syncs then each lost 1.3 s, which is one probe interval, before the exchange began.
With media, two of the four worst were mostly disk, and two ended while the device had been sending for 1.1 and 1.9 s.
One such sync was examined in a run of four camps on loaded cores. It did not wait behind media: the device had begun to connect during the outage, and got its first answer after 2.0 s, where its neighbours took 0.13 s.
Meanwhile it was sending on the local network. Why media also raises the median was not isolated; the emulator's thread was nearly saturated in that run.

### Media time

| Cause | Measurement |
|---|---|
| Packet headers, framing and padding | An office sends 6.3 MB in 2.67 s, which is 6% above the floor's bytes. That leaves 45 ms of a median floor of 0.5 s. |
| The disk, for small files on fast links | Five of the six worst samples are in offices, have floors of 100 to 350 ms, and spent 190 to 550 ms on the disk |
| A lost probe | 1.25 s in three of the 13 worst |
| Queues and losses on thin links | 13% of the time on Wi-Fi, and 22% on Certus |

Wants from an earlier window are requested after the exchange, one or two round trips later than is possible. All round trips together are 2 to 9% of the media time outside ships, and the floor allows two.
Requesting them in the first flight was not built: media would then be in the link's queue ahead of the window's new documents, and a 0.4.0 relay's early `Absent` would expire the device's acknowledgements.

### Equal imports

Across a key change the second importer still sends its 50.8 MB. Without one it sends 81 kB for 30 MB. Its signed operation names its own root, and a relay has no key to derive that from the other.
It would have to sign that the other root replaces its own. A [replacement](../docs/purge.md#edits-that-are-concurrent-with-a-purge) counts only for deltas of purged content, so a 0.4.0 device would wait for the first root for good. Not built.

## The earlier faults

| Case | Now |
|---|---|
| A note after an import of 5,000 small files | 0.6 s, from 28 |
| A file that exceeds the relay's disk | None of it is sent, a later one arrives, and `status` says why |
| A rotated log; an evicted directory that is renamed; a file beyond the budget | Process tests cover each, in `transfer_cost.rs` and `priorities.rs` |
| 30 appends to an open log of 100 MB | The sender reads 766 MB, which [still misses](checkout-stages.md) its 700 |

## Waiting files

Each refresh listed every want again. The options were a counter of changes, which helps only a daemon's own saves, and an index by the number of relays that lack a want. The index was built.
It applies while every source is a relay that reports its new roots, so a connected neighbour or a 0.4.0 relay still causes the full listing.

| CPU ms, development build | 32,000 waiting, before | 32,000 | 50,000 | 40 |
|---|---|---|---|---|
| A daemon's save | 176 | 16 | 15 | 14 |
| A received file | 329 | 20 | 22 | 14 |
| An unchanged `sync` | 200 | 25 | 23 | 23 |

## Simulation

The custody and theft simulations had random classes and holds, but every hold ended before its connection, and nothing checked `work_complete`. They now have photographs, lasting holds, a neighbour behind a shared uplink,
and a model of 0.4.0, which is the current engine without classes. The theft simulation, which has the purges, also checks each device's claim of "held". The new check found three faults:

| Fault | Effect |
|---|---|
| The engine ignored a change of classes that it had not read yet | `work_complete` while a file that was just marked `first` was unsent |
| A withdrawal that crossed its receipt was applied to the root's next offer | The file waited for a retry, 30 s or more |
| A refused photograph was not offered again when it was marked `first` | Both |

Afterwards 10,000 new custody seeds and 2,000 theft seeds had no violation, with 71,871 syncs at a site, 52,546 that ended with a hold, and 13,145 previews in the former.
Four fleets of `gannet-check run --scenario transfers --power-loss`, two each with two seeds, had none either. See also [order14-1](bugs/order14-1.md) and [stall13-1](bugs/stall13-1.md).
