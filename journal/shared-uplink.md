# Devices on one uplink push each other's operations

**Problem.** The worst gap of the additional workloads was the `camp` group of `workloads/instrument-upload.toml`: six
devices that synced with each other three times, then share a 2 Mbit/s uplink. The median sync took 2.5 times the floor.
Total wire bytes could not show why, because devices also download what their neighbours push. With upload bytes
reported apart, the uplink carried 2.6 times the floor.

A device's later segments depend on its neighbours' earlier ones, so it cannot push them last. It waited for its first
`Ack`, and then sent every foreign segment that had not yet arrived. So did all the others, at once, and the transport's
send buffer took them before any further `Ack` could cancel one.

| Option | Verdict |
|---|---|
| Send one foreign segment per `Ack` | A neighbour's whole contribution is often one 32 KiB segment, so nothing is saved. Not built. |
| The relay flags logs whose author is connected, and wakes the waiters | Exact, but needs state and wake-ups across connections, and does nothing when the author is absent. Not built. |
| A timer in the initiator | The session has no clock, and the right delay depends on the link. Not built. |
| **`Poll`: ask for an `Ack` instead of sending, while `Ack`s show others' progress** | Built. One byte, no responder state, and the round trip through the shared queue is the clock. |

One run each, side by side, development build, simulated devices, on a machine at twice its capacity. Bytes are
reliable; times only comparable. Upload bytes include the transport's acknowledgements of downloads.

| Group | Upload over floor | Median sync over floor | Push p99 |
|---|---|---|---|
| `camp`, all arriving within 2 s | 2.63 → 1.16 | 2.54 → 1.49 | |
| The storm's ships (8 devices, 512 kbit/s up), 50 sites within 5 s | 3.09 → 2.26 | 1.95 → 1.82 | 27.1 s → 15.9 s |
| The storm's camps (4 devices, 10 Mbit/s up), 50 sites within 30 s | 1.97 → 1.60 | too noisy | |

The ships' total wire bytes did not improve (1.63 → 1.68 times the floor), nor did their worst sync (5.8 → 6.3 times):
downloads dominate there.

**Cost.** A device that is alone with foreign segments, such as one that refills a wiped relay, waits one more round
trip. If the author of a needed segment is absent, its neighbours wait up to 8 round trips and then all send it.

## Tip updates

A trace of four devices on a 50 ms link showed what polling leaves: a neighbour's segment that becomes durable just after
one `Poll` is answered is noticed only by the next, a whole round trip later. The responder is already woken when a
repository changes, to recheck membership. It now also sends `Tips` again when a stated log of another author has advanced.
This is not an `Ack`, because an unsolicited one would end the wait for a poll and so shorten the deferral.

One run each, side by side on four cores, release build, simulated devices, 20 to 1,000 missing operations:

| Group | Samples | Median sync over floor | Worst sync over floor |
|---|---|---|---|
| The storm's camps | 280 | 1.40 → 1.35 | 2.58 → 1.73 |
| The storm's ships | 240 | 1.27 → 1.20 | 1.80 → 1.67 |

Five later runs of the same groups had worse maxima: 1.8 to 2.3 for the ships, and for the camps 1.9 to 2.0 with the stores in memory,
or up to 6.6 on a shared disk, where unrelated sites finished at the same instant after a stall.

Two causes remained, neither in the transport, which sent 1.10 times the bytes that the relay wrote to it.

- A device's later segments leave only after it hears that their foreign predecessors are held, which is one round trip
  more than the floor allows. A relay that kept such segments until their predecessors arrive would save it: see below.
- `Done` describes a snapshot after the device's push, so each device also downloads what its neighbours pushed meanwhile.
  The floor does not count those bytes. On one ship, 64 kB of uploads and 202 kB of downloads became 928 kB on the wire.

## Staged segments

**Problem.** The two classes that share a link were the only ones above 1.5 floors at p99. In each of the camps' 50 worst samples
the push ended within 0.2 round trips of the sync, after 4.5 to 6 round trips against a floor of about 2.5. The chain was: first
flight, the rest of the first own segments, news of the neighbours', the later own segments, `End`, `Done`.

| Option | Verdict |
|---|---|
| Send all own segments first, and let the relay sort them | Unbounded relay memory. On a thin link with an absent neighbour, every window could be spent on segments that are never stored. Not built. |
| Send them early, and again in order if needed | No ordering logic, but the copies cost a thin uplink most. Not built. |
| **`Stage` up to 32 KiB while the push would wait, and `Release` where the segment belongs in the push** | Built. The relay needs only a queue, and each operation is sent once. |
| **The responder finishes once it holds every stated tip** | Built. Without it, `End` costs the round trip that staging saves: the lockstep test takes one round trip with both, and fails with either removed. |

The storm's two shared classes, simulated, with 20 to 500 missing operations and all arrivals within 30 s. One run each; cells are
sync time over the floor at p50 / p90 / p99.

| | Camps, 1,400 samples | Ships, 1,170 samples |
|---|---|---|
| Before | 1.23 / 1.63 / 1.88 | 1.22 / 1.72 / 2.58 |
| Staging and finishing without `End` | 1.01 / 1.25 / 1.49 | 1.11 / 1.45 / 2.19 |
| Also the 12 kB first flight of [transport.md](transport.md) | 0.98 / 1.10 / 1.40 | 1.08 / 1.41 / 2.22 |

Two variants, with 6,000 evenly used repositories so that sites rarely download each other's pushes, and with the `camp` group added.
Two runs shared the cores and the disk at a time, and stalls made the fast camps' tails useless.

| | Ships, 800 samples | `camp`, 120 samples |
|---|---|---|
| Before | 1.24 / 1.59 / 1.81 | 1.71 / 1.94 / 2.02 |
| As built | 1.08 / 1.41 / 1.74 | 1.14 / 1.30 / 1.51 |
| 256 KiB of staging | 1.08 / 1.39 / 1.67 | 1.11 / 1.27 / 1.35 |
| Two more polls before a foreign segment is sent | 1.10 / 1.41 / 1.76 | 1.15 / 1.29 / 1.51 |

The limit stays at 32 KiB. 256 KiB gains a little, but is 95 s of a 22 kbit/s link, all lost if the window closes first.

**What remains** is the neighbours' work in each download. `Done` could describe the opening snapshot plus the push, and the ratio would
fall. A researcher would then get a shipmate's morning upload only in the next window, perhaps a day later, and the link would carry
the same bytes then. That improves the figure and not the product, so it was not built.

At the storm's full size, p99 over the floor went from 1.74 to 1.16 for the camps and from 1.55 to 1.48 for the ships, with every change up to `281f7cb`.
The earlier run shared its machine with other work.

## A neighbour's media

**Problem.** A connection sends operations before blocks, but twelve connections share one queue. In `workloads/crowded-sites.toml`,
a device that had finished its push began its media, and the others' operations waited behind that. Early offers made it worse,
since media now starts a round trip sooner.

| Option | Verdict |
|---|---|
| The relay holds back its requests | The first 2 MiB are requested before the neighbours' `Open` arrives, and that is a whole window. Not built. |
| Each device waits before bulk uploads | It cannot know whether it has neighbours. Not built. |
| **The relay sends `Pause` to the uploads of an address while a push from it is incomplete** | Built. A push that arrives in one step pauses nothing. |

Median sync over the floor, and the share that finishes in its first window. Simulated devices, one run each, at a load of 40 to 65.
The last two rows also differ by other changes, none of them aimed at this.

| | With media | Without |
|---|---|---|
| 0.1.0 | 3.45, 57% | 1.46, 91% |
| Early offers | 5.72, 35% | 1.31, 96% |
| Also `Pause` | 1.64, 88% | 1.37, 94% |

Unrelated sites may share an address, and their documents were paused too. Small uploads are now exempt. The group with media, seed 95, on idle machines:

| Exempt | Median over the floor | First window |
|---|---|---|
| Nothing | 1.71 | 95% |
| **Up to 256 KiB** | 1.76, 1.79 | 93%, 96% |
| Up to 512 KiB | 2.27, 2.09, 2.36 | 71%, 82%, 82% |

That does not cure a shared address. With 72 daemons of `workloads/daemon-storm.toml` behind one, and 512 KiB exempt, the airport's median sync took 1.9 s, against 0.7 s with an
address per site. The probable cause is that UDP divides a measured capacity among all connections of an address.

The tail is not fixed. A site's first window, with five levels of dependencies, takes 1.5 to 2.2 floors for its last device, and later
windows without any dependency 1.1 to 1.8. So most of the excess is the fixed cost of twelve connections, not duplicate segments.

## Twelve devices, several repositories

Each exchange judged its neighbours by its own repository. A neighbour pushes its repositories in turn, so the later exchanges saw no progress and sent copies.
News in any exchange now counts for all. `crowded-sites.toml`, seed 28, simulated devices on idle cores, one run of each option by itself.
Cells are floors at the median and p90, and for the first group the upload bytes over the floor's.

| Option | Without media | With media |
|---|---|---|
| Before | 1.30, 1.85, 1.58 | 2.10, 3.35 |
| **News counts for every exchange** | 1.28, 1.76, 1.51 | 1.98, 2.93 |
| Always 64 polls, which bounds what any rule for polls can gain | 1.28, 1.75, 1.50 | 2.01, unfinished |
| No upload is exempt from `Pause` | 1.28, 1.84, 1.59 | 1.78, 4.72 |
| 4 KiB of unsent data on an unmeasured shared link | 1.25, 1.98, 1.56 | 2.38, 6.07 |
| First flights of 3 kB | 1.31, 2.17, 1.62 | 1.95, unfinished |
| All but the 64 polls, with pairs from 300 bytes | 1.27, 1.65, 1.50 | 1.64, 3.06 |

I expected copies to be the main cause of the tail, and they are 5% of the upload. The times of single runs are too noisy to rank the other options, and none reaches 1.5 floors.
The exemption was kept, since it protects documents behind a shared address.
