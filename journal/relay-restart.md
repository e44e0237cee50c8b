# Restarting a relay

## Problem

After a start, a relay reports no match for a repository until its mirror has compared it. That took one exchange per repository. Every waiting connection polled each 50 ms,
and each poll scanned the mirror's pending set. After SIGKILL, an idle daemon learned of the restart only at its next keepalive.

## Changes

| Change | Why this one |
|---|---|
| A full mirror sends the `Summary` that devices already use | A change cursor for the whole relay needs stored state that a restore must invalidate. A summary needs none, and a relay of 0.4.0 answers it with "all differ". |
| It then states the repositories that are `Remaining` | The followed relay cannot tell from a summary which repositories were equal. |
| A waiter is woken when its repository has caught up | No polling |
| Results are reported before block transfers start, and those are granted in batches | In a profile at 10,000 repositories, a third of the time was the reactor waking one thread per job. |
| The relay lists its UDP connections in a file, and its successor resets them | Shorter keepalives would cost every metered link all day. Devices of 0.4.0 obey a reset. |

The list was first saved 3 s after a new connection, on the guess that such a connection's early keepalives find a restart anyway. 14 of 3,000 daemons then returned after 28 s, probably because they took their
link for narrow and pinged late. It is now saved after 0.5 s, or 20 µs per connection.

## Result

`mirror-restart` with 3,000 daemons, 100 further syncs a second and 4 cores, by the method of [the overload figures](relay-overload.md#result). The changes were not measured apart.

| | Before | After | Goal |
|---|---|---|---|
| 4,000 repositories, SIGTERM: the mirror has compared all, s | 2.9 (2.3–4.4) | 0.96 (0.74–1.03) | 2 |
| A sync meanwhile at p99, ms | 2,376 | 615 | |
| SIGKILL: the last daemon is synced again, s | 20.8 (20.4–22.7) | 1.9 (1.8–2.3) | 10 |
| SIGKILL without a mirror, 24,000 daemons, s | Not all could connect | 5.0 (4.9–5.6) | 10 |
| 40,000 repositories: compared, s | 29 (27–39) | **2.3** (2.3–2.5) | 2 |
| Syncs that failed, of 400 | 391 to 398 | 0 | 0 |

A relay and a mirror of 0.4.0 and of this build, in each order, copied 50 repositories and a later file across a restart.

## 140,000 daemons

After SIGKILL the last returned in 74 s. Four changes brought that to 30 s on 8 cores, with half back in 11 s. They were not measured apart.

| Cause | Change |
|---|---|
| Each request for the metrics visited every link seven times under the block engine's lock, and the generator made up to 10 a second | The totals visit no link |
| Resets left at 17,500 a second, and the cores took 6,500. The rest were ignored or refused. | Resets pause while the first thread is congested or half of the handshakes' limit is used |
| 2,048 handshakes at once are 6,800 a second at 300 ms | The limit is a 32nd of the connections |
| A device whose first flight was ignored waited for up to 25 s | It repeats the flight about every 2 s |

The relay took 139 CPU s, which is 17 s on 8 cores. A profile of 7,000 reconnects on one core has 0.55 ms each, of which the handshake is 40%. Ten seconds therefore need about 16 cores, or a resumption without key agreement.
1,021 daemons were still refused, and probably were the last. An overloaded thread has since stopped refusing a sync that has nothing to pull; that was not measured at this size.

## What remains

- The mirror reads a checkpoint and a summary per repository, each in a transaction of its own, before its first flight. If that takes over 2 s, the relay takes the followed one for unreachable and answers without it, as 0.4.0 did.
- `Differences` holds 32,768 fingerprints. With more repositories, of which several hundred have changed, the rest get exchanges.
- A followed relay of 0.4.0 builds its member index at the first summary, which took 3 s for 40,000 repositories.
- Each repository still costs two block jobs after the comparison.
- An upload now [fails over](tenfold-storm.md#failover) in about 2 s over UDP, and still in 10 s over TCP.
- A refill at 80 ms is still one UDP window, now of 32 MiB, per round trip.
