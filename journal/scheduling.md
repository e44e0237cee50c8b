# Scheduling in the relay

## Problem

A catch-up of 300,000 operations, or 6,000 devices at once, must not delay small syncs and acknowledgements. Session work blocks
on disk reads and checks signatures, so it cannot simply run where the sockets do.

Every figure here is from a 32-core machine with a load average of 50 to 290 from other work. Compare within a table only.

## Where session steps run

A session runs in steps of about 256 KiB. Relay on 2 cores, loopback. Two clients repeat an unchanged sync of 8 repositories
(`load unchanged --clients 2 --pause-ms 2`, in `gannet-relay/examples`) while 16 repeat a 16 MB catch-up (`load catch-up --clients 16`).
Without the catch-ups, p50 is 1.4 to 2.3 ms and p99 5.4 to 7.0 ms. Three alternating runs; commit 770421a has the switch.

| Steps run | Small sync p50, ms | p99, ms | Catch-ups done in 5 s |
|---|---|---|---|
| On the network threads | 5.1, 13.3, 18.6 | 48, 52, 67 | 99, 99, 102 |
| On a thread each, unbounded | 13.3, 20.9, 8.1 | 64, 69, 41 | 89, 109, 117 |
| In one queue, a slot per core | 9.5, 15.1, 12.6 | 28, 38, 25 | 83, 96, 112 |
| In two queues, bulk apart (chosen) | 3.7, 6.8, 10.6 | 15, 17, 34 | 112, 96, 101 |

Two queues won two runs of three at p99 and cost the catch-ups nothing measurable. A connection is bulk after 512 KiB without being
idle, so nothing has to be predicted or trusted.

Wrong guess: that `catch-up.toml` would show the difference. With one returning device and 4 relay cores, the three policies tried
all raised p99 by 22 to 35 ms on the overloaded machine. One catch-up uses one core, so there was no queue to order. Later runs of the chosen policy gave 7 and 12 ms.

## The uplink

Blocks never go while session bytes wait, and a session is asked for frames only when the previous write has left. The write size
adapts to about 20 ms of the link. A fixed size was rejected on paper: 256 KiB is 95 s at 22 kbit/s, and 2 KiB is a system call per 2 KiB on loopback.

The first version doubled the size after every fast write, but the first writes only fill buffers. With 2,000 clients reading 10 kB/s
(`load catch-up --clients 2000 --download-limit 10000`), the relay peaked at 1,364 and 1,362 MB. Starting at 16 KiB and allowing only 1/32
of the bytes already sent gave 665 and 615 MB. (The two builds were 15 minutes of other changes apart.)

## CPU time of an unchanged sync

Four relays ran side by side and one client synced with each in turn, 300 times. Each row adds one change.

| Change | µs per sync | Context switches |
|---|---|---|
| First version | 1,884 to 1,907 | 12.5 |
| No second step: the change feed remembers each repository's last notice, so a connection need not reread its repositories after subscribing | 1,682 to 1,739 | 9.4 |
| Poll a connection again when its parts wake each other, instead of yielding (commit 063379a, removed) | 1,637 to 1,722 | 8.1 |
| State lookups from memory: the relay is its store's only writer, so 24 SQLite read transactions go | 1,302 to 1,367 | 7.9 |

The profile is flat after that: thread wake-ups about a quarter, the handshake about a fifth. Isolated syncs start with cold processor
caches. Back to back, one takes 420 to 470 µs.

## Overload: 6,000 devices in 10 s

Simulated devices, 6 million operations, relay on 8 cores that other work shared. The generator marked all three runs invalid.

| Version | Office p50, p99 | Relay CPU | Peak RSS | Unfinished |
|---|---|---|---|---|
| First (windows opened up to 22 s late) | 34 s, 72 s | 105 s | 1,575 MB | 28 or more at 100 s |
| Smaller writes | 27 s, 41 s | 129 s | 1,397 MB | 1 at 100 s |
| Delayed notices | 18 s, 28 s | 117 s | 1,443 MB | 22 at 80 s, all on ships |

A profile showed 28% of the time in waking and switching threads, and `notify_changed` among the top functions: every push caused a
step on every connection of that repository, which is quadratic for a busy one. Connections that do not watch now wait 0.5 ms per open
connection between such steps. It costs up to 3 s before a removed member loses block access on an open connection, when 6,000 are open.

The target is missed, by an unknown share of noise. The relay got about 3 of its 8 cores, and 117 CPU seconds would take 15 s even on all 8.
Per-packet cost has to fall for more. Memory follows the number of connections that transfer at once, about 240 kB each, so admitting
fewer at a time is the next thing to try; `--max-connections` does that by hand, and was not measured.

[The later work on CPU time and memory](relay-cpu.md) moved short steps that need no disk back to the network threads. [A relay in overload](relay-overload.md) added turns on those threads and on the link.
