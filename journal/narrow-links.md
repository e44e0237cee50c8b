# Congestion collapse on narrow shared links

**Problem.** Eight devices that each pushed 16 kB over 22 kbit/s, with a 48 kB queue, moved 3 MB, and one finished. Their first flights filled the queue for 18 s, a 15 s
timeout discarded what then arrived, and the retries queued it again. A smaller flight or a longer timeout only moves the limit: 32 devices on 2.4 kbit/s get 9 bytes a second each.

The rule now is that nothing is abandoned or repeated on a timer alone. A first flight is sent again only if a later probe is answered before it, which a queue cannot explain.

## The sweep

`GANNET_SWEEP_SEEDS=4000 cargo test -p gannet-transport --lib every_sync_on -- --nocapture` runs the UDP flow in virtual time: 1 to 32 devices, 2 kbit/s to 100 Mbit/s, queues of 10 to 160
packets, and 16 to 200 kB each. A link misses the goal if a device fails, would have timed out, takes over twice the floor, or if the link carries over 1.5 times the floor's bytes in both directions together.
Each row adds one change to those above it. Cells are links per 1,000, from 1,000 to 4,000 seeds.

| Change | Failed | Timed out | Bytes | Slow |
|---|---|---|---|---|
| Timeouts follow the measured capacity | 56 | 27 | 330 | 34 |
| Pings back off before the first answer, and take at most 5% of a share | 59 | 36 | 263 | 9 |
| No repair symbol where it costs more than the round trip that it saves | 52 | 39 | 101 | 11 |
| The lowest rate and the increment follow the share | 54 | 31 | 87 | 8 |
| A flow without a measurement takes the allowance of its peer and neighbours; a client confirms at once | 11 | 5 | 97 | 5 |
| Later packets of a first flight omit the 129-byte request | 11 | 5 | 49 | 6 |
| One repair symbol per 10 kB of a short stream | 8.5 | 7.5 | 31 | 6 |
| A ping waits at most a quarter of a long round trip | 7 | 7.5 | 62 | 1.5 |
| A server opens with no ping, and announces sharers only when they double | 1.5 | 0.5 | 33 | 1 |
| A ping after silence even while data leaves; its interval from the allowance | 2 | 2.5 | 14 | 1.5 |
| Sharers keep a few seconds of their share in flight, whatever the round trip | 0 | 2.5 | 9.5 | 1.5 |
| All later changes | 0 | 0.75 | 4.75 | 0.5 |

23 of 4,000 links still miss: 16 with 8 to 32 devices on 10 kbit/s or less, 5 others by their bytes, up to 1.54, and 2 with a queue of 12 packets at 30 ms, where the first ping's 250 ms is about a whole floor. The worst are 2.78 floors and
1.69 times the bytes. So the test demands that every sync finishes and that 99% of links meet the goal. A 2 kB push beside three bulk uploads at 22 kbit/s fell from 8.3 s to under 5.6 s once the window followed the share and not the rate.

On the five links of `p99_is_within_one_and_a_half_floors`, with 4,000 samples each, p99 over the floor went from 1.04, 1.05, 1.10, 1.19 and 1.04 to 1.05, 1.07, 1.08, 1.15 and 1.05.

## Wrong guesses

- Measured timeouts alone left 40% of the links outside the goal. Pings, acknowledgements and repair symbols were each sized for one flow on a wide link.
- Pinging sooner than a round trip made pings follow pings for ever, since one was always in flight: 1,800 pings for 390 data packets.
- The spacing before a first flight's repair symbol seemed a fair estimate of the capacity. Neighbours' packets fall between the two, and it made 512 kbit/s look like 28. It now sets timeouts only,
  and slows pings no further than the flow has itself waited.
- A jump from the first flight's spacing needs back-to-back packets, and in a full queue often only a ping survives.

## Real processes

`GANNET_LINK=auto,8,22,1500 cargo test -p gannet-cli --test process measure_pushes -- --ignored --nocapture`, one run each on a loaded machine. Each device pushes 16,000 bytes with `--wait` and has
no remembered capacity. Cells are seconds, and IP bytes in both directions over the payload, with no handshake added to it.

| Devices, kbit/s, round trip | Floor | Default (UDP) | `tcp` | Plain TCP |
|---|---|---|---|---|
| 1, 2, 1.5 s | 67 | 90, 1.64 | 77, 1.36 | 73, 1.26 |
| 4, 2, 1.5 s | 259 | 404, 1.99 | | |
| 1, 22, 1.5 s | 8.8 | 9.1, 1.53 | | 9.3, 1.17 |
| 4, 22, 1.5 s | 26 | 34, 1.63 | 31, 1.31 | 30, 1.22 |
| 8, 22, 1.5 s | 50 | 67, 1.68 | 59, 1.35 | 57, 1.25 |
| 16, 22, 1.5 s | 96 | 131, 1.69 | 119, 1.41 | 108, 1.22 |
| 32, 22, 1.5 s | 189 | 297, 2.00 | | 209, 1.19 |
| 32, 512, 650 ms | 9.3 | 11.3, 1.45 | 12.5, 1.26 | 11.8, 1.12 |

These runs found what the simulation cannot: the wait for blocks took its timeout before the link was measured. Four devices at 2 kbit/s then needed 960 s and 5.2 times the payload.

**Left.** UDP uses more bytes here than the simulation predicts, and more than TCP. The rest is the session's small messages, each in its own packet with the handshake response, and the kernel's
repeated SYNs for the unused TCP and HTTPS routes, 1.8 kB per device. On a saturated link TCP is faster, so a device that remembers such a link could prefer it. Without `--wait`, a device that
remembers no capacity and is queued behind more than 25 s of others' packets still exits with status 3.

## Where the excess goes

A packet capture of four devices at 22 kbit/s, per device and beside its 16,000 bytes:

| Bytes | Purpose |
|---|---|
| 1,900 | The stream beyond the file, in both directions |
| 2,100 | The unused TCP and HTTPS routes: 10 SYNs, 7 SYN-ACKs, 5 resets from port 443, and closes and handshakes that the kernel retransmits behind the queue |
| 600 | UDP probes, and ICMP errors for answers that arrive after their socket has closed |
| 1,400 | Handshake messages. After its first ping, the server put its response in every acknowledgement. |
| 2,700 | Acknowledgements and pings |
| 1,700, 1,100 | Headers, repair symbols |

| Change, each by itself | Eight real devices, bytes over the payload, two runs | Four simulated devices, bytes down and up |
|---|---|---|
| None | 1.62, 1.61 | 15,949, 79,256 |
| A server repeats its response only in pings, and after a client's ping | 1.59, 1.61 | 14,365, 79,256 |
| It sends no ping while a first flight is arriving | 1.59, 1.61 | 15,436, 78,724 |
| A TCP connection that lost is reset | 1.60, 1.59 | |
| All, with the two changes below, three runs | 1.59, 1.57, 1.58 | 13,708, 78,720 |

The real runs differ by about as much as one change gains. 32 devices take 1.67 to 1.79: their first flights of 12 kB overflow the queue, and the first device
retransmitted 5 to 6 kB. One SYN per route would save about 1 kB more, but a first contact over a slow link without UDP depends on the kernel's retries. It was not built.

## A ping after a dropped tail

Eight pushes of 12 kB overflow a ship's queue, so some lose their last packets. The ping that reveals this waited a whole timeout after the latest *acknowledgement*, which
was 2 s after the link had gone idle. It now counts from the last packet sent, as in RFC 9002. An acknowledgement postpones it only by four times the round trip's variation
plus the acknowledgement delay, and by at least the shortest ping interval.

By itself, that takes the median of 200 such ships from 2.21 to 1.87 floors, and with the other changes to 1.80. One variation instead of four gained up to 0.13 floors more on two ships,
and took the sweep's slowest link from 2.66 to 2.84.

Of the sweep's 4,000 links, 20 missed the goal before these changes and 18 after them: 13 with 16 or 32 devices on an uplink of at most 5 kbit/s (up to 1.65 times the bytes, three of them by a timeout),
one by its bytes at 64 kbit/s, and four by their time at 10 Mbit/s or more (up to 2.66 floors). In the two narrow links that were traced, pings and acknowledgements were about a fifth of the bytes sent.
In the slowest, 32 first answers overflowed a queue of 12 packets, and 290 of 448 packets were retransmitted.

## The bytes of camps and huts

`field-day.toml` at scale 0.15 with 8 devices in each of the two groups, seed 101 and 200 s, captured at the relay before the changes above. The machine was loaded, and its timings invalid. Cells are kB.

| | `starlink_camp` | `narrowband_hut` |
|---|---|---|
| Floor: up, down | 102, 143 | 104, 70 |
| Until the site's samples end: UDP packets of 160 bytes or more, up | 221 | 154 |
| The same, down | 1,135 | 114 |
| Later in the window, and into a closed link: up, down | 14, 1,215 | 20, 107 |
| Smaller UDP packets: acknowledgements, pings, probes and short messages | 263 | 181 |
| TCP | 25 | 36 |
| Wire bytes over the floor's | 11.4 | 3.5 |

A camp's round trip is under 100 ms, so by the [site rules](site-leader.md) each of its four devices downloads everything itself: their downloads were nearly equal in every window.
Three of four copies are 61% of its bytes. In both groups, what other sites push later in a window is on the wire and in no floor. So the ratio grows with the window's length and
with the share of small catch-ups, and says little about the transport. A hut downloads once. Its small packets are 30% of its bytes, since each follower keeps its own connection.

## 32 devices

A capture of `auto,32,22,1500` at 1.80 times the payload had 28.8 kB per device. The UDP flows were not the excess.

| Bytes per device | Purpose |
|---|---|
| 3,400 | SYNs to the relay's port, which the kernel repeats about seven times behind the 17 s queue, with their answers and resets. Over half are the checks of stalled flows. |
| 700 | The same for port 443 |
| 1,460 | UDP probes, their answers, and ICMP errors for answers to closed sockets |
| 3,800 | Acknowledgements, pings, handshake copies and short messages |

TCP also won the race on five devices, and then kept the queue full. A probe expired after 10 s, inside the queue, so it never revealed a dropped first flight.
The simulation's probes never expire, which hid this.

| Change, each added to those above | Bytes over the payload, each run |
|---|---|
| None | 1.80, and 1.67 to 1.79 earlier |
| A connection's probes last as long as its timeout, and TCP waits for the repeated flight | 1.67 |
| Probes keep their sockets after the race; an unmeasured flow takes its stall timeout from its neighbours | 1.68 |
| TCP waits after every loss of the flight; pairs count from 300 bytes. **As built.** | 1.74, 1.70, 1.66 |

TCP now wins on 0 to 2 devices, and ICMP errors fell from 450 to about 250 bytes. The total is within the spread of the earlier runs, so **no gain in bytes is shown**, and eight devices stay at 1.56.
About 3 kB per device leave before anything has been answered. A device that remembers UDP sends no SYN for up to 8 s, but this measurement is a first contact.

| Rejected | 32 real devices | Of the sweep's 1,790 links up to 128 kbit/s and 50 kB, misses and worst bytes |
|---|---|---|
| As built | 1.66 to 1.74 | 9, 1.64 |
| Behind a long queue, only a ping follows a lost flight | 1.63 to 1.70 | 18, 1.97 |
| The smallest window is one packet. It is two in effect, since full packets are 10 bytes below the limit. | 1.65 to 1.79 | 9, 1.60 |
| Also, an unmeasured flow takes its share from its neighbours' allowance | 1.67 to 1.82 | 9, 1.60 |

**Left.** A full queue that passes pings and drops data also looks like a path MTU below 1,232 bytes, and one traced flow fell back to 548-byte packets.
