# Timeouts, retries and several relays

## Problem

A sync must survive a 22 kbit/s link, a relay restart and a dead relay beside a live mirror. It must also end by itself when
a captive portal or a lying relay keeps the connection busy for ever, and say "incomplete" at once when the relay is simply down.

## Timeouts

| Option | Result |
|---|---|
| One overall deadline | Wrong for every link but one. It is kept as `--timeout`, off by default. |
| A timeout on each read | A 32 KiB record takes 12 s at 22 kbit/s, and several times that on a shared link, during which a read returns nothing. Rejected on paper. Silence is measured in socket bytes instead. |
| Silence alone | Keepalives or repeated messages defeat it. |
| Silence, plus bounds on time and bytes without progress | Chosen. Progress is a count that a remote cannot raise without end. The socket tests run a stalling, an endlessly repeating and an endlessly acknowledging relay with no overall timeout. |

The hello carries the keepalive interval that its sender needs, so the two sides need not share a timeout.

## Retries

"Down" and "restarting" look the same: a refused connection. The rule is whether this sync has already been in contact. With a first
flight in the handshake, a relay that dies while answering has sent nothing yet, and that looks like a proxy with no server behind it.
Such an early close is retried for 2 s only. `--wait` is for scripts that know the relay will come.

A rejected probe costs three times a silent one, so rejections slowed probes to 2.9 s. With a relay down for 5 s, a device whose link returned 1 s before the relay
waited 2.9 s. The first 20 rejections now keep the interval of 1.25 s.

## Several relays

| Option | Result |
|---|---|
| All relays in parallel (the first version) | No wait for a dead one, but both send the same operations: wire bytes 1.7 to 2.2 times the floor on real machines. |
| One after the other | A dead relay costs the 20 s timeout. Rejected on paper. |
| Connect to all, start on the first that answers | Costs every sync a round trip, since the first flight cannot go with the handshake. Rejected on paper. |
| Connect to all, one turn per repository, taken over on silence | Chosen. The first relay gets the first flight. The other's answer time is a free measurement of the link, so the takeover needs no constant tuned to a link class. |

Remembering a dead relay needed no new state: the checkpoint that is furthest belongs to the relay that completed last.
The second relay gets a device's own operations only if it still lacks them after two polls. On loopback that is always, since two polls are shorter than a mirror's lag.
Requests used to move from one relay to the other during a connection's first round trips, when the idle one seemed faster: 4 of 8 runs downloaded a file twice.
`operations_that_two_relays_hold_are_fetched_from_one` checks the download.

Exit status 0 with a warning, when one relay completed and another was down, was a judgement: a script that retries on 3 would
otherwise loop for as long as a destroyed relay stays configured. A peer never stands in for a relay.

## Whether the remote is a relay

A device must not push to a device that is not a member, but the first flight leaves before the remote says what it is. Storing
the kind per remote would miss `sync URL`. The history already knows every key that had a grant, and a token or a completed checkpoint marks a
relay. Only the remaining case, first contact with a URL that has no token, waits one round trip for the hello.

## Losing one relay of a pair

`workloads/daemon-storm.toml` at scale 0.6, seed 92, through `run-host` on one machine of 8 cores, with a source address per site. One relay is killed at 15 s
and stays down for 40 s. The generator's gateway still accepts TCP for it, so devices send it a first flight. Worst sync and worst work time in seconds, one run each:

| Build | Office | Airport | Camp | Ship | Hut |
|---|---|---|---|---|---|
| No fault | 0.2, 0.2 | 1.5, 1.8 | 0.8, 0.9 | 4.1, 20.7 | 8.2, 8.8 |
| Before | 1.0, 20.3 | 1.4, 11.2 | 2.2, 10.9 | 5.6, 36.7 | 9.5, 13.8 |
| Offers do not wait for a relay without a completed exchange | 0.3, 0.4 | 2.0, 2.1 | 2.1, 10.5 | 4.1, 20.1 | 8.1, 10.4 |
| The same, another machine | 1.3, 1.3 | 1.7, 1.8 | 0.6, 10.2 | 4.1, 36.5 | 8.1, 10.2 |
| **Nor do streams, or a site's followers** | 0.7, 0.7 | 1.6, 1.9 | 0.5, 0.6 | 4.4, 38.1 | 10.2, 10.6 |

The ships' work time is the subject of the next section. It was not measured again with a fault.

An offer that is outstanding on a working relay still holds back the same root for the other one until that connection has been inactive for 10 s
(`UPLOAD_FAILOVER_TIMEOUT`). From the code, a relay that dies during an upload can add that much to the work time. This was not traced.

## A follower's `complete` with two relays

`complete` required a moment at which one relay had no exchange pending for any repository. A temporary trace of every request and exchange showed why a
ship's followers rarely had one. Another site's push kept a follower's request pending for 2 to 4 s, and pushes arrived about once a second:

1. With two relays the leader gets no updates, so the follower's `Follow` waits for the leader's exchange.
2. The operations that the leader delivers cause a second request, postponed until 1 s + R after the first one started.
3. The requests to the two relays take turns, at one round trip each.

| Option | Result |
|---|---|
| Require each repository to be idle on either relay, not all on one | Rejected on the trace: one follower had no such moment from 4 s to 15 s. |
| Drop a postponed request that the checkpoint covers | Rejected on the trace: the next announcement usually came first. |
| After a complete exchange, a live follower's requests for others' changes do not delay `complete` | Chosen. `synced` already has that rule. |

A new connection, a commit, "Sync now" and a failed exchange still delay it, as do block transfers and the checkout of every stored operation.
The cost: a follower may report `complete` while a change that was announced after its last exchange is on its way. Leaders, devices without neighbours and
single syncs are unchanged, so a high enough rate of changes can still delay their `complete`.

`run-host` on loopback, development builds, one run each, on a loaded machine, so **timings are invalid** and only large differences count. No run had a violation.
Cells are the ships' work time in seconds at the median and at worst, then their wire kB up and down over the whole run.

| Workload | One relay, before | Pair, before | Pair, after |
|---|---|---|---|
| `daemon-storm.toml`, scale 0.6, seed 92 | 7.5, 13.3; 430, 1,195 | 16.3, 19.3; 601, 1,304 | 5.0, 10.1; 653, 1,340 |
| Two ships of `fleet-storm.toml` alone, seed 1 | 6.7, 9.0; 369, 455 | 7.7, 10.6; 484, 527 | 7.4, 10.3; 816, 1,139 |
| The same, seed 2 | | 8.9, 11.5 | 6.0, 7.8 |

With seed 1, the two leaders sent 263 kB with the pair and 251 kB with one relay, so content crosses once. The rest of the difference is each follower's second connection,
about 5 kB each way before packet headers, for `Follow` and offers. It was not reduced. In the run with 816 kB, five devices of one ship started as leaders, and four of them followed
only 1.1 s later. Each of those had already queued its streams. The change does not affect roles, and why they started as leaders was not traced.

`follower_reports_complete_while_another_device_keeps_pushing` timed out in 2 of 3 runs without the change.

## Blocks that were uploaded twice

In the main job with a mirror, thin links sent 1.3 to 1.5 times the bytes per saved byte of a run with one relay. The relays of the earlier tests were idle, and had one uploader.
Four causes showed in the block engine's simulation (`gannet-sync/tests/blocks/mirrors.rs`), at 352 kbit/s and 600 ms. *Busy* relays have other content to exchange throughout.

| Case | Sent twice, before | After | Cause and change |
|---|---|---|---|
| Three cuts of a 6 MB upload, each followed by the other relay: idle; busy | 3%; 23% | 4%; 4% | A relay requested its first window before its mirror had said which blocks it holds, and moved requests only to an idle source. It now cancels every request that a healthy mirror can answer |
| The mirror's connection is silent for 4 s, busy | 37% | 2% | The requests that went to the device meanwhile stayed there. The same change |
| A relay is silent or pauses the upload for 20 s: idle; busy | 6%; 30% | Up to 4% | After the failover both relays had the offer. The device now withdraws it from the one that returns |
| Two devices offer one 3 MB file to different relays at once | 81 to 87% | 10 to 17% | Both relays requested the same first 2 MiB in the same order. Each now cancels its requests once the other has the manifest, and chooses at random |
| The same, 1 or 4 s apart: idle; busy | 9 to 13%; 63% | 11 to 14%; 15 to 18% | |

Without the random order, the simultaneous case stayed at 81 to 87%.
A block's received prefix is still not passed between relays, so each change of relay repeats up to one block.

**Real processes gain much less.** Two ships of 6 daemons had an uplink of 2 Mbit/s at 650 ms, idle relays, no cut, and 19 to 21 MB of photographs. These are single runs of development builds on a loaded machine, with no violation.

| Upload wire bytes per byte of media | One relay | Pair, before | Pair, after |
|---|---|---|---|
| Seed 1 | 1.37 | 1.69 | 1.66 |
| Seed 2 | Not run | 1.86, with one photograph unfinished | 1.67 |
| `measure_upload_of_a_site_to_a_mirrored_pair`, three runs | Not run | 1.18 to 1.25 | 1.15 to 1.27 |

So a pair still costs a ship about 1.2 times the bytes of one relay, and that remainder was not traced. Each device of a site offers every root, so both relays can still fetch one root
from different devices, and a cancelled request wastes what its sender has already queued. Choosing one relay per root for the whole site would end that, and was not built.
Not every unfinished sample of the main job shows a duplicate: one hut saved 9 photographs in four windows, and later ones were held before its second.

| Rejected | Reason |
|---|---|
| Wait for the mirror's answers before any request to a device | A busy pair nearly always has a query outstanding, which would starve the upload. Not built |
| A random order whenever there is a mirror | It would also scatter the blocks of every ordinary upload. Not built |
