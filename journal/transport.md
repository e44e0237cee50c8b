# Transport

**Problem.** The number is p99 sync time over the link floor, two round trips plus transfer, with 1.5 as the aim. A sync moves
2 kB to 2 MB on a new connection, so it ends before slow start does, and one of its 20 to 2,000 packets is often lost. The first
transport, TLS over TCP, took 2.6 to 7.3 floors at p99 with no application work at all.

**Decision.** Noise IK with the request in the first flight, over an own UDP protocol. The same handshake runs over TCP on local
networks and where UDP is blocked. TLS stays behind `GANNET_TRANSPORT=tls`. QUIC stays in `crates/gannet-net/examples/compare_transports`.

## Options

`compare_transports links CANDIDATE --arrival-s 120`: real sockets through the per-packet emulator, 1,000 new connections per class,
log-uniform downloads, Zipf uploads with a mean of 15 kB, the same seed for all. Cells are median / p99 of time over floor. Two
candidates ran at a time on four cores that other work also used, which inflates the 30 and 50 ms classes most.

| Candidate | office | airport | starlink (4) | vsat (8) | iridium |
|---|---|---|---|---|---|
| TLS over TCP (kernel BBR) | 2.15 / 2.95 | 1.56 / 3.73 | 1.63 / 7.27 | 1.14 / 2.61 | 1.61 / 3.11 |
| Noise over TCP | 1.92 / 2.89 | 1.47 / 3.47 | 1.42 / 6.52 | 1.01 / 2.56 | 1.43 / 2.77 |
| quinn, defaults (CUBIC) | 2.19 / 3.86 | 1.76 / 6.12 | 1.69 / 8.73 | 1.07 / 2.84 | 1.54 / 3.06 |
| quinn, BBR | 1.60 / 8.20 | 1.21 / 4.00 | 1.34 / 7.63 | 1.05 / 2.96 | 1.15 / 1.89 |
| quinn, tuned | 1.43 / 4.12 | 1.16 / 3.55 | 1.17 / 3.32 | 0.94 / 4.65 | 1.09 / 2.18 |
| quinn, told the link | 1.10 / 2.53 | 1.10 / 2.68 | 1.07 / 2.79 | 1.01 / 2.76 | 1.06 / 2.17 |
| **Noise over UDP** | 1.08 / 1.36 | 1.05 / 1.11 | 1.02 / 1.34 | 0.98 / 1.22 | 1.01 / 1.05 |
| The same, seed 3, alone | 1.07 / 1.27 | 1.05 / 1.10 | 1.01 / 1.27 | 1.00 / 1.23 | 1.01 / 1.05 |
| The same, seed 2, beside the BBR run on busier cores | 1.17 / 2.16 | 1.06 / 1.24 | 1.07 / 1.78 | 0.97 / 1.21 | 1.02 / 1.05 |

A library would have won if it came within about 15%, so quinn got two more chances. *Tuned* plugs in a controller that ignores
loss and follows the delivery rate, with a 48-packet initial window, a 100 ms initial RTT, 1,452-byte packets and a 5 ms
acknowledgement delay; one of its 5,000 exchanges was reset. *Told the link* cheats: each side knows the RTT, the capacity and the number of
devices, and uses a fixed window that cannot overflow the queue. Its medians match, and its p99 is still twice ours on every lossy class.
So the controller is not what is missing. A lost handshake or tail packet costs QUIC a probe timeout, and a new process
has no 0-RTT because rustls cannot store a ticket. Neither can be changed through quinn's interfaces without replacing its
cryptography and wrapping its socket. The office class has no loss, and quinn's tail there was not explained; host stalls are likely.

CPU, from `compare_transports loopback`, three runs each:

| | Noise, TCP | Noise, UDP | TLS | quinn |
|---|---|---|---|---|
| First connection of a new process, ms | 1.6–1.8 | 1.6–1.8 | 67–80 | 68–85 |
| Server CPU per connection, µs | 275–334 | 342–367 | 309–412 | 1,167–1,341 |
| Bulk, MB/s | 2,980–3,400 | 690–915 | 1,435–2,170 | 385–460 |

The 70 ms was a surprise: AWS-LC seeds its generator from CPU jitter on first use, about 30 ms in the client and again in the server.
Noise takes its randomness from the kernel. Bulk is why a server that accepts TCP within 1 ms gets TCP.

## What each part gains

The flow runs in virtual time over the same link model (`udp/flow/simulation.rs`), 2,000 samples per class. Each row is p99 with one
part disabled in a local patch.

| Disabled | office | airport | starlink | vsat | iridium |
|---|---|---|---|---|---|
| Nothing | 1.05 | 1.07 | 1.25 | 1.23 | 1.05 |
| Data in the first flight | 1.50 | 1.83 | 1.64 | 1.39 | 1.50 |
| The jump to measured capacity (slow start instead) | 2.31 | 1.69 | 1.74 | 1.27 | 1.55 |
| Repair symbols (saves 2.5% of bytes) | 1.05 | 2.00 | 1.47 | 1.24 | 2.13 |
| Dividing capacity among connections from one address | 1.05 | 1.07 | 2.20 | 1.58 | 1.05 |

Devices that share a link but not an address get the last row, and overflow the queue by a third of their payload.

- **Padding the first flight** to 1,450 bytes. A download-only client earned the server too little amplification budget for three
  packets, so the link was measured a round trip late: office p99 1.47 → 1.06, airport 1.31 → 1.23.
- **Opens in their own frame.** The real relay was a round trip slower than this benchmark. A trace showed that it wrote nothing until the
  whole push had arrived: `Open` shared a 16 KiB frame with segments. Worst simulated airport device 1.51 → 1.06, office 1.99 → 1.37 (44 and
  32 samples before, 15 after, under different load).
- **Waiting a round trip before TCP sends**, not half. On a ship the UDP answer is often only queued behind shipmates, and the fallback
  then duplicated first flights: vsat p99 1.45 → 1.24 for small syncs, against 1.20 with no TCP at all. Where UDP is dropped silently this costs half a round trip.
- **Extending a small first flight** by one packet per 50 ms. An unchanged sync of 500 repositories opens with 11 kB, and took 2.9 round
  trips of 600 ms end to end because most of that waited for the first answer. In virtual time such an exchange now takes under 1.7, and vsat p99 went from
  1.24 to 1.18 with overflow rising from 0.8% to 1.4% of the payload. End to end it took 2.0, on a less loaded machine; the ships' worst sync, side by side, was 2.0 floors with it and 2.2 without.
  The tables in this entry predate it.
- **An erasure code from a library.** reed-solomon-simd 3.1 spends 8 ms building tables in each new process, an eighth of an office floor, and
  needs aligned shards. The code here is 100 lines and works on stream offsets, so retransmissions and symbols combine.

## Congestion control: what went wrong

This is the controller of 0.4.0. [Another](congestion-control.md) has replaced it, and the trial of TCP [has changed](remembered-networks.md).

The first controller reacted only to delay, with BBR's peak filter under loss and a Reno window as a floor. Its storm figures were as
good as the final ones, and it was unfit to ship. Long flows in the simulator showed it:

| Case | First | Final |
|---|---|---|
| 8 flows that start 1 s apart, 100 Mbit/s, 30 ms: packets dropped | 26% | 0% |
| The same on a ship's link | 49% | 0.1% |
| 8 flows, 20 Mbit/s, 32-packet queue | 43% | 3.8% |
| 8 flows, 50 Mbit/s, 200 ms, queue of 3% of a round trip | 48% | 13% |
| One flow beside CUBIC, 20 Mbit/s, 50 ms: share | 15% | 30% |
| Path delay that changes every 15 s: capacity used | 76% | 91% |

Late flows took the standing queue for the path's delay, and nothing backed off on loss. Now loss above 2% lowers the gain, and one rule replaces
the peak filter and the Reno floor: a signal that persists after the rate has fallen is not this flow's and becomes the baseline. The
price is at 15% random loss, where p99 rose from 1.9 to 3.5 floors; at 10% a long flow uses 48 to 75% of the link.

That change broke the ships (p99 1.7 with equal uploads), and three more were needed. Until the link is measured, bytes in flight grow only with
bytes delivered: overflow 160 kB → 12 kB per site. Uploaders are counted by a backlog flag, because counting recent senders
kept a large upload slow after the small ones had ended: 1.78 → 1.35. One lost packet of twenty is not 5% loss, and a freed share is taken at once:
together 1.35 → 1.23.

Against the kernel (`compare_transports fairness`, 40 s, percent of capacity as TCP : Gannet):

| Link | Alone | 8 flows | CUBIC | BBR |
|---|---|---|---|---|
| 20 Mbit/s, 50 ms, queue 1 RTT | 95 | 12 each, no drops | 58 : 38 | 76 : 20 |
| The same, queue 4 RTT | 95 | 7–14, no drops | 69 : 27 | 64 : 32 |
| The same, queue 32 packets | 95 | 12 each, 0.05% dropped | 28 : 67 | 70 : 25 |
| 5 Mbit/s, 150 ms, queue 1 RTT | 95 | 11–13, no drops | 31 : 65 | 74 : 21 |

## A first flight of 12 kB

**Problem.** An unchanged sync of 500 repositories took 1.9 to 2.5 round trips against 1.03 for 8, because its 11 kB left at one packet
per 50 ms. Any push above 3 packets also waited a round trip for the rest.

Now every client continues to 12 kB at one packet per millisecond. The first 3 packets and their repair symbol still go ahead, so a
queue that overflows takes every neighbour's `Open`. Median / p99 over the floor in virtual time, 2,000 samples per class:

| Continuation | airport | starlink (4) | vsat (8) |
|---|---|---|---|
| None | 1.03 / 1.07 | 1.00 / 1.14 | 0.98 / 1.21 |
| 12 kB, 50 ms apart | 1.00 / 1.06 | 0.99 / 1.13 | 1.02 / 1.20 |
| **12 kB, 1 ms apart** | 0.96 / 1.06 | 0.94 / 1.11 | 1.01 / 1.26 |
| 24 kB, 1 ms apart | 0.96 / 1.19 | 0.99 / 2.52 | 1.03 / 2.12 |

That alone failed two existing tests, and each failure was a real defect.

| Defect | Fix | Gain by itself |
|---|---|---|
| A ship's queue dropped the end of a flight, nothing followed to reveal it, and the probe waited for an inflated round trip. | Probe after 250 ms while a first-flight packet is undecided. | Worst ships of 300: 2.2 to 2.6 floors, then none above 1.7 |
| The burst's delivery counted as a measured share. | First-flight packets give no rate sample. | Ships' p99 1.26 → 1.18 |
| 16 flows on a 32-packet queue dropped 11.6% of their bytes, up from 9.2%. A flow that starts behind a full queue sees no queueing delay, and took the overflow for random loss. | With known sharers, a new loss baseline needs as much evidence as after an overflow. | 14 to 18 flows: 8.4–13.8% → 6.8–7.7% dropped |

Two wrong guesses about the last row: a smaller additive increment under loss (7.6–11.2%), and a longer loss memory (9.1–13.4%). Together they
passed the test's case of 16 flows, but dropped 15.8% with 17. Disabling each baseline rule in turn found the cause.

**Cost.** Small transfers at 22 kbit/s and 1.5 s take 1.13 floors at the median instead of 1.06, since every first-flight packet repeats the
129-byte handshake. The ships' p99.9 for small transfers is 1.42 instead of 1.23.

## Replay and forward secrecy

A replayed first flight can only repeat a push of signed segments, and its answer is unreadable. A cache of recent ephemeral keys
refuses it anyway. A timestamp would close the gap after a restart, but clocks may be decades apart. The first flight is not forward secret;
what it holds is known to the relay, whose key would have to be stolen.

## Delayed first flights

The guess was that duplicates of one first flight from changing ports would fill a key's 64 connections. They do not: the replay cache
admits one. But 64 different flights that arrive late do. Each held its connection for 15 s, and the device's next sync was refused 8 times.

| Option | Outcome |
|---|---|
| Serve a connection only once it is confirmed | Costs every sync a round trip. Not built. |
| Count only confirmed connections | The limit would no longer bound file descriptors or work. Not built. |
| **At a limit, replace the oldest unconfirmed connection** | No refusal. A grace period of 3 s keeps an overload from aborting honest handshakes, so that a refusal stays cheap. |

A TCP client used the session key only at its next write, up to 5 s later, so it now confirms with an empty record of 18 bytes.

## UDP that fails after the handshake

Every new connection passed the handshake and chose UDP again. Times are for an upload of 1 MB at 100 ms and 20 Mbit/s, in a debug
build, one run each (`gannet-device/tests/network/udp_faults.rs`):

| Middlebox | Before | After |
|---|---|---|
| Passes 8 datagrams | Failed after 75 s | 5.6 s |
| Passes 60 datagrams | Unfinished after 6 minutes | 6.2 s |
| Drops datagrams above 1,000 bytes | 2.5 s, with the smaller packet size | 2.5 s |
| Drops datagrams above 300 bytes | Failed after 20 s | 5.5 s |
| The same from the relay only (a clone) | Failed after 40 s | 5.5 s |
| Changes the source port every 6 datagrams | Failed after 20 s | 2.3 s |

Changing to TCP after any stall would be simpler, but outages are the common case, and each would cost the faster transport. So a stall only
starts a TCP probe. Silence is not enough as the sign of a stall, since pings pass where stream data does not; the server's backlog flag now
covers unacknowledged data, so that the client can tell. A background UDP probe cannot decide when to return, because these firewalls pass
a short probe. A live connection is instead replaced every 10 minutes, which costs about 4 s each time while UDP stays blocked.

In two storms of 240 devices, no connection fell back wrongly. The plain one started no probe. With 10% loss on every link, and huts of four
devices on 22 kbit/s, there were six.

## Field links

**Problem.** The protocol had met only delay, a tail-drop queue and independent loss. `gannet_link::list_field_links` now has 16 links
of about 10 Mbit/s with one impairment each. `compare_transports field CANDIDATE` runs them with real sockets, and the flow simulation
in virtual time; on idle cores the two agree within 7%. Mean seconds, one run each, without the change of protocol below:

| Link | 30 kB down: before / after / TCP | 1 MB down | 10 MB up |
|---|---|---|---|
| `policer_16k` | 0.11 / 0.11 / 0.22 | 1.48 / 1.12 / 1.05 | 11.2 / 11.0 / 8.6 |
| `policer_500k` | 0.11 / 0.11 / 0.22 | 0.94 / 0.59 / 0.66 | 8.3 / 8.2 / 8.1 |
| `policer_far` | 1.22 / 1.22 / 2.61 | 2.11 / 2.11 / 5.63 | 14.0 / 12.5 / 14.5 |
| `shaper` | 0.11 / 0.11 / 0.22 | 0.84 / 0.64 / 0.65 | 8.2 / 8.1 / 8.1 |
| `udp_policer` | 0.23 / 0.23 / 0.22 | 8.60 / 8.47 / 1.05 | 84.3 / 84.2 / 8.5 |
| `udp_shaper` | 0.20 / 0.20 / 0.22 | 8.36 / 8.36 / 1.05 | 84.0 / 84.0 / 8.5 |
| `bursts_10ms` | 0.14 / 0.16 / 0.30 | 1.02 / 0.98 / 1.36 | 9.8 / 9.2 / 9.0 |
| `bursts_100ms` | 0.22 / 0.23 / 0.39 | 1.22 / 1.16 / 1.43 | 11.0 / 10.3 / 10.8 |
| `bursts_far` | 1.54 / 1.62 / 4.11 | 2.76 / 2.75 / 8.99 | 14.8 / 13.4 / 17.2 |
| `handover_100ms` | 0.14 / 0.14 / 0.28 | 1.07 / 1.04 / 1.22 | 8.1 / 7.8 / 7.8 |
| `handover_1s` | 0.34 / 0.32 / 0.70 | 1.47 / 1.50 / 1.53 | 9.5 / 9.5 / 10.6 |
| `slots_8ms` | 0.08 / 0.08 / 0.13 | 0.97 / 0.99 / 0.96 | 8.5 / 8.5 / 8.4 |
| `slots_40ms` | 0.21 / 0.21 / 0.37 | 1.26 / 1.21 / 1.29 | 8.9 / 8.9 / 8.7 |
| `slots_far` | 1.49 / 1.50 / 3.24 | 2.61 / 2.61 / 7.11 | 11.4 / 11.3 / 14.8 |
| `reorder_some` | 0.12 / 0.12 / 0.23 | 0.94 / 0.94 / 1.08 | 8.5 / 8.5 / 8.5 |
| `reorder_all` | 0.17 / 0.16 / 0.28 | 1.13 / 1.09 / 1.18 | 8.9 / 8.8 / 9.1 |

The guess was that reordering and handovers would be the worst. They were level with TCP. There were four gaps, and each fix's gain by
itself is from the simulation:

| Gap | Fix | Gain |
|---|---|---|
| A policer drops without queueing, so the jump to the line rate lasted two round trips and lost 90%. | A jump that loses over 40% falls to the delivery rate. | 1 MB on `policer_16k`: 1.47 → 1.29 s, bytes sent 2.78 → 1.89 times the payload |
| The loss estimate decayed over 2 round trips, and halved the rate again in each. One burst took it to a tenth. | Forget a loss that has evidently ended. | 10 MB on `bursts_100ms`: 11.3 → 10.3 s. 1 MB on `shaper`: 0.86 → 0.65 s |
| A pacer that waited for a CPU lost all but 2 ms of tokens. Found because a run beside a build was 20% slower. | 10 ms of tokens, up to 16 packets. | With time slices of up to 12 ms, at 10 Mbit/s and 20 ms: 1.33 → 1.10 floors. Nothing at 100 Mbit/s. |
| A limit on UDP alone | A trial of TCP, below | 84 → 11.5 s |

| Rejected | Result |
|---|---|
| Forget loss without waiting half a round trip | 8 flows on a shallow queue drop 10.9% instead of 8.7% |
| Also restore the rate from before the loss | They drop 13.7%, and nothing gains |
| End the startup gain after an overshoot | No gain; camps with 4 ms slots have p99 1.87 instead of 1.76 |
| 10 ms of tokens without the cap | 1.34 → 1.09 floors at 100 Mbit/s, but 2.4 → 5.3 at 200 Mbit/s with a 32-packet queue |

Sharing did not change: `compare_transports fairness` gives a UDP flow 29 to 64% beside CUBIC (33 to 56% before) and 18 to 32% beside BBR (17 to 28%).

**Not fixed.** Aggregation inflates the capacity estimate. A ship's link with slots of 125 ms overflows by 40% of its bytes, and its p99
is 1.57 floors instead of 1.20.

## Throttled UDP

| Option | Verdict |
|---|---|
| Measure TCP with padding while UDP continues | Spends metered bytes, and needs a new message. Not built. |
| Move every long transfer to TCP | Costs each ship's download a reconnection and slow start. Not built. |
| **Try TCP with the real transfer when the rate is far below the first packets' capacity** | Built. It reuses the resumption after a cut. |

The sender must judge, because only a server knows how many downloads share an address, and whether it has data waiting. That costs one
flag bit. A sync that uploads a 10 MB file and a clone of it, through a real relay in a debug build, one run each, in seconds:

| Link | `udp` | `auto` | `tcp` |
|---|---|---|---|
| `udp_policer` | 84 (transport alone) | 11.5, 11.4 | 8.8, 8.6 |
| `udp_shaper` | 84 (transport alone) | 11.5, 11.5 | 8.6, 8.6 |
| `policer_16k` | 11.2, 11.4 | 9.5, 9.7 | 8.7, 8.7 |
| `shaper` | 8.3, 8.2 | 8.3, 8.3 | 8.2, 8.2 |
| `slots_40ms` | 9.1, 9.1 | 9.5, 9.4 | 9.0, 8.9 |
| `handover_1s` | 11.3, 10.7 | 10.2, 10.0 | 9.9, 10.6 |
| UDP's source port changes every 4,000 datagrams | | 9.5, 9.3 | 8.7, 8.6 |
| An outage of 8 s in the upload | | 17.8 | 28.1 |
| An outage of 30 s, which ends the connection | | 39.8 | 39.3 |

`auto` changed to TCP in the first six rows, so a needless change costs up to 4% here. None of 8,800 simulated exchanges on the
storm's link classes counted as throttled. A transfer shorter than one period still runs at UDP's rate.

## Two delays on short round trips

A trace of a 19 kB answer at 15 ms showed both. UDP waited 1 ms for a local TCP connection, which timer rounding made 2 to 4 ms; it now
starts at once, and a LAN that is slower than the key agreement costs the server one abandoned handshake. And a server whose answer
was ready only after its first ping stopped at 10 packets for another round trip; on an unshared link it now sends 20.

The second alone takes the simulation's airport median from 0.995 to 0.969 floors, and iridium's from 0.976 to 0.956. With both, in three
alternating runs of 100 `desk` devices, the simulated ones went from 1.07–1.14 to 0.90–0.97 floors at the median, and from 1.77–1.78 to
1.51–1.55 at worst. Full devices' median did not move (1.39–1.57, then 1.41–1.44). 800 devices on ships, over three seeds, had p99 of
1.84, 1.91 and 1.73 before every change of these three sections, and 1.77, 1.79 and 1.75 after: no difference. Their worst sites
download about twice the floor's bytes.

## Not tested

No real radio link was available, and no machine was really suspended; an outage that outlasts the connection stands in for that.
With a queue of 3% of a round trip, one flow takes 74% beside CUBIC's 8% in the simulator.

## The repair symbol of one edit

**Problem.** An edit cost up to 1.5 kB more than git's pack over UDP, and 0.3 kB over TCP. A capture showed one cause: a symbol is as long as the packets that it repairs,
so an answer of 900 bytes was one packet and its copy.

**Decision.** A tail of up to 2,400 bytes leaves in up to four equal packets of at most 600, and a symbol is only as long as the longest packet. Receivers
have always accepted any symbol length, so the wire format is unchanged. Cells are simulated downloads at 600 ms: the link's bytes beyond an exchange of 400 bytes, and the percentage
of 10,000 that lose a round trip at 1% and 3% loss.

| Further bytes | Full packets | At most 4 | At most 6 |
|---|---|---|---|
| 400 | 800; 0.02, 0.27 | 458; 0.02, 0.43 | 458; 0.02 |
| 800 | 1,651; 0.02, 0.43 | 916; 0.09, 0.66 | 916; 0.09 |
| 1,700 | 2,551; 0.02, 0.43 | 1,999; 0.20, 1.10 | 1,999; 0.20 |
| 2,400 | 3,309; 0.09, 0.66 | Not split | 2,792; 0.27 |

More packets lose two of their number more often. Four is the most that keeps the 0.2% at 1% loss for which symbols are sized. Four variants that also split longer tails failed
`remembered_capacity_shortens_a_reconnect_on_every_field_link`, whose p99 is the second worst of 200 samples. The sample that was traced had lost two packets of one tail. With 4,000 samples, the variant with six packets moved that p99 at 150 ms from 1.08 to 1.09 floors.
The two halves of the change were measured together. Sending no symbol on a link without known loss was not tried: a sync of three packets never learns its loss rate.

With real processes, over 48 edits of 170 kB documents on a loaded machine, the median excess over git fell from 871–1,211 bytes to 400–604, depending on the edit, and the worst from 1,634 to 1,116.
