# One leader per repository and site

**Adopted at the second attempt.** The rules that it replaces, claims, are last in the commit "Restore the site's claims". The leader is now [agreed during an outage](agreed-leader.md).

## Problem

With claims, each device pushes its own operations and polls for its neighbours'. In `field-day.toml`, ships took 2.0 floors at the median and narrowband huts 2.4.

## First attempt

Rendezvous hashing picks a leader, which exchanges the repository with its neighbours and then with the relay. The others send `Follow`.
The trial replaces claims and the confirmation. Polls, staging, block permits and upload pauses are still in it.

`gannet-bench run field-day.toml --skip-baseline --set relay_core_count=2 --set scale=0.25 --set seed=S --set run_duration_s=D`, on 8 idle cores, with valid timings.
Each row is one run, with 4 to 40 samples per group. Cells are work time at the median and at worst in seconds, then wire bytes over the floor's.

| Rules | S, D | Camps | Ships | Narrowband huts | Device CPU s |
|---|---|---|---|---|---|
| Claims | 41, 200 | 0.43, 1.8, 3.1 | 6.5, 11.6, 1.9 | 37, 38, 8.3 | 111 |
| Leader | 41, 200 | 0.41, 1.4, 3.6 | 4.4, 11.8, 1.9 | 22, 43, 11.1 | 87 |
| Leader | 42, 400 | 0.28, 0.9, 4.5 | 8.8, 11.7, 2.0 | 43, 62, 5.6 | 198 |

The first row's build lacks some unrelated changes, so the difference is not the leader's alone. The measured leader build did not
remove a closed connection from its scheduler. The commit corrects that, and the table does not show the effect.

`cargo test -p gannet-sim --test site` fails twice at that commit:

- Seed 2: a paused device costs 15.8 s, against a limit of 6.0 s.
- Seed 8: 24 operations are uploaded for 18 distinct ones, against a limit of 1.3 times.

## Second attempt

A temporary trace of every message on every connection, with three ships or three huts of `field-day.toml` alone, showed the causes.

| Seen in the trace | Cause | Change |
|---|---|---|
| Two to four devices of a hut pushed the same 8 to 47 kB, and cancelled each other | Each announced itself only after reaching the relay, and a later device of a higher rank displaced the leader | Join numbers, as in Lamport's bakery algorithm, replace the rendezvous hash. This also fixed seed 8. |
| A ship's repositories had different leaders, whose first flights competed | The rank depended on the repository | One order for all repositories, and the leader resumes at the whole capacity |
| Followers timed out the next leader while it waited for the paused one | A waiting device sent no heartbeat | Heartbeats during any work with a relay |
| All followers requested the same roots at one instant (seed 2) | The stagger started at the want, and operations did not count as progress | It starts at the last change of candidates |
| The relay requested 16 to 25 kB that the leader was streaming | Followers offered those roots, and the offers delayed the stream past its timeout | Offers wait for the leader's streams |
| The leader pushed back operations that it had just downloaded | A neighbour's operation stopped the checkpoint's cursor before them | The checkpoint keeps the delivered tips |
| 2.9 MB of streams on a hut's local network, for 39 kB of content | A first contact pushed old history before the tips | Local exchanges always wait for the tips |
| The leader vanished for some milliseconds, twice | The transport took a local connection for throttled, and tried TCP | No such trial on a local network |
| A timeout of 4 s on a 22 kbit/s link | The capacity remembered from another path | It counts only if the round trip matches |
| Neighbours probed the relay up to 200 ms late | A new inbound connection counted only from a neighbour that was already dialled | Any earlier neighbour counts |

The simulator's corrupt neighbour sent `Changed` at every tick, which postponed the exchange that exposes it. It now sends one
until the next exchange, as a responder does. The limits and seeds are unchanged.

## Results

All runs are on 8 idle cores with valid timings and no violation, unless a row says otherwise. "Claims" is main about 45 minutes before the
leader, so the builds also differ by unrelated changes. The changes above were not measured one by one.

`gannet-bench run field-day.toml --skip-baseline --set relay_core_count=2 --set scale=0.25 --set run_duration_s=300 --set seed=S`.
Cells are floors at the median and at worst, samples within the goal, and wire bytes over the floor's. Huts have 4 to 8 samples.

| Seed | Rules | Ships | Narrowband huts | Camps | Device CPU s |
|---|---|---|---|---|---|
| 41 | Claims | 1.88, 2.40, 25%, 2.3 | 2.37, 3.58, 0%, 8.6 | 3.28, 7.40, 25%, 4.3 | 218 |
| 41 | Leader | 1.17, 2.04, 95%, 1.8 | 1.44, 2.16, 50%, 7.0 | 2.79, 7.27, 10%, 4.1 | 195 |
| 42 | Claims, with another run beside its last minute | 1.87, 2.35, 0%, 1.8 | 2.07, 2.19, 0%, 2.7 | 2.20, 3.59, 45%, 4.4 | 156 |
| 42 | Leader | 1.01, 1.82, 88%, 1.3 | 1.46, 1.69, 75%, 2.5 | 2.23, 7.47, 50%, 4.1 | 179 |
| 43 | Claims | 2.11, 2.61, 3%, 2.8 | 2.81, 6.25, 0%, 9.9 | 2.63, 5.47, 40%, 5.1 | 143 |
| 43 | Leader | 1.29, 1.98, 78%, 2.0 | 1.62, 2.01, 38%, 6.6 | 3.27, 12.68, 40%, 7.0 | 169 |
| 44 | Claims | 1.99, 2.40, 5%, 3.5 | 2.87, 3.32, 0%, 3.9 | 2.53, 3.93, 33%, 5.9 | 215 |
| 44 | Leader | 1.41, 1.63, 80%, 2.6 | 1.48, 2.13, 63%, 3.4 | 1.67, 4.61, 58%, 7.1 | 199 |

The worst camp sample of seed 42 is a device that its only neighbour had just discovered, and that waited 1.25 s for its next probe.
A member's first connection now causes a probe. After that change, three seeds of 16 such first contacts took at most 0.59 s, and 0.63 s with claims.

The storm's ships as 40 real daemons with `site_lan`, 100 repositories and arrivals within 55 s. Cells are seconds at the median and at worst, worst floors, and wire bytes over the floor's.

| Seed | Claims | Leader |
|---|---|---|
| 7 | 8.2, 10.2, 3.01, 2.20 | 3.7, 5.1, 1.20, 0.95 |
| 8 | 8.7, 12.7, 3.42, 1.80 | 4.4, 4.7, 1.34, 1.06 |
| 9 | 9.4, 11.9, 2.90, 1.59 | 4.8, 6.0, 1.21, 1.01 |
| 7, sites of 2 | | 2.6, 6.3, 1.44, 0.84 |
| 7, one site of 32, invalid timings | 19.9, 25.2, 2.85, 3.61 | 15.6, 15.8, 1.79, 1.63 |

`many-saves.toml` has no site, and is unchanged at 1.15 floors.

## What stays

Polls, staging and upload pauses were to go with the claims. They serve devices that share an uplink without being neighbours: every
`gannet sync`, and daemons on a network that isolates its clients. `workloads/crowded-sites.toml`, simulated devices, one run each.
Cells are floors at the median, and the share that finishes in its first window.

| Build | Without media | With media |
|---|---|---|
| All three | 1.24, 100% | 1.75, 90% |
| No staging | 1.32, 94% | 2.45, 78% |
| No staging and no polls | Unfinished, 21% | Unfinished, 23% |
| No pauses | 1.34, 92% | 4.54, 51% |

Block permits stay too: they keep a follower from requesting what its leader is downloading.

## What remains

- Each device offers the relay every root that it got from a neighbour. That is 67 kB of a ship's 192 kB upward, after the work is held.
- A hut's connections often survive an outage. Its leader then finishes an old exchange first, and later pushes queue behind its stream.
- Camps are unchanged. Their samples end with checkouts, 0.1 to 0.5 s after `synced`.
- A relay that was killed for 2 s during a download took two ships from 4.7 s to 8.2 s and 12.0 s, against a limit of 10.6 s. The cause was not traced.
  The suspect is that idle followers notice the loss late, and keep their earlier join numbers.
- Every pair of neighbours exchanges each repository once per connection, so a site's total CPU time grows with its square: 2.4 s per daemon at 32 devices, and 0.6 s at 8.
