# Time accounting

**Problem.** In the full storm the hosts were 11% busy, the median camp took 4.0 floors, and nothing measured what a sync waited for.
The stages said when things ended, and not why. [The manual](../docs/time-shares.md) defines the causes.

## Options

| Option | Result |
|---|---|
| A stopwatch per cause | Rejected unbuilt: the parts of a sync overlap, so the sum exceeds its duration. |
| Give each wait to the event that ends it | Rejected unbuilt: heartbeats and housekeeping end waits that they did not cause. |
| A state machine that knows the present cause | Rejected unbuilt: a loss, a link's queue and the relay's time are known only afterwards. |
| Intervals on one timeline, recorded at any time, and an order of precedence | Built. The sum is exact, and time without an interval stays visible as `unattributed`. |

The relay sends its own times in an optional control message of about 7 bytes. A device cannot tell the relay's queue from its disk otherwise.
The UDP hooks read a snapshot of the flow (`udp/activity.rs`), so the congestion controller has none.

## Planted delays

`links/time_shares.rs` plants them in real processes. These are from single runs on a machine with a load of about 100 on 26 cores.

| Planted | Cause | Measured, ms |
|---|---|---|
| A path of 2 s | `round_trip` | 2,001 |
| 1 MB at 4 Mbit/s over UDP, up; down | `sending`; `receiving` | 2,079; 2,120 |
| The same over TCP | `sending`; `receiving` | 2,122; 1,561, with 657 of `round_trip` and 255 `unattributed` |
| An outage of 2 s in an upload; in a download | `loss` | 2,582; 2,025 |
| 2 s of other packets in the link's queue | `link_queue` | 1,989 |
| The relay's disk stalls for 2 s: history; blocks | `relay_disk` | 1,973; 1,890 |
| The relay is paused for 0.5 s | `relay_queue` | 501 |
| The device's disk stalls for 2 s | `disk` | 1,979 |
| The leader downloads 750 kB at 2 Mbit/s | `neighbor` | 2,753, with 375 of `receiving` |

A relay that is down for 4 s lands in `timer`. Unit tests in `driver/accounting.rs` plant CPU time, a sleep and a wait for a thread.

## Wrong guesses

- `disk` preceded `cpu_queue`. On tmpfs and a busy machine, a ship's daemons showed 178 ms of `disk`, probably waits for locks whose holders had no core. With the order swapped, 22 ms.
- A rate limit was a `timer`. Each write also starts a round trip, which took 2.4 of its 2.8 s. It is `sending` now.
- A TCP probe's round trip included the kernel's retransmission of the SYN, so 1 s of an outage counted as `round_trip`.
- A relay paused for 2 s showed as `loss`, because the socket discards timestamps older than 1 s. That remains, since changing it changes the round-trip samples.

## Cost

Release builds without LTO, of the commit and its parent. The machine was busy, so only CPU time counts.

| CPU time | Without | With |
|---|---|---|
| 200 small syncs, median of 3, s: device; relay | 6.11; 0.39 | 6.19; 0.39 |
| `daemon-storm.toml`, two runs, s: 120 daemons with `--events` | 84.5, 88.6 | 90.5, 92.3 |
| The same, relay | 4.24, 4.78 | 4.48, 4.60 |
| A 300 MB upload over UDP on loopback, two medians of 7, s: relay | 1.28, 1.29 | 1.40, 1.39 |
| The same, device | 1.08, 1.09 | 1.16, 1.12 |

**The 8% to 9% on the relay in a bulk upload is not explained.** Single runs vary by 12%. One interval per coalesced batch of packets, a fast path
that extends the last interval, and no scan of the tracks per update gained nothing together (1.43 s), and were dropped. In three profiles without symbols the
samples in the kernel grew too. Next: profile with symbols, and suspect the clock reads of each block job and the settling at each write.

## Leads for sites

`daemon-storm.toml`, one run, mean ms from a daemon's own answered probe to `complete`. The machine was overloaded, which `cpu_queue` shows, and `disk` still preceded it.

| Group | Total | `round_trip` | `cpu_queue` | `neighbor` | `sending`, `receiving` | `computing` | `disk` | `timer` | `unattributed` |
|---|---|---|---|---|---|---|---|---|---|
| `office`, 30 ms | 220 | 60 | 38 | 0 | 51 | 26 | 36 | 0 | 7 |
| `starlink_camp`, 50 ms | 538 | 134 | 138 | 3 | 70 | 52 | 117 | 0 | 8 |
| `vsat_ship`, 650 ms | 4,454 | 1,831 | 986 | 906 | 270 | 186 | 178 | 36 | 0 |

No change to sites was tried. Repeat this on idle cores first.

- A camp hardly waits for a neighbour, and computes twice as long as an office. Under 100 ms each daemon downloads for itself (`Role::Limited`), which probably explains the 4.2 to 5.6 times the floor's bytes.
- `link_detected` comes after 119 ms in a camp and 1,329 ms on a ship, about two round trips, against one in an office. A daemon probes for itself after a neighbour's
  "uplink up". Starting its connection on that message would save the round trip. That wait precedes the daemon's clock, so it is not in the table.
- A ship has 2.8 round trips, and an office 2.0.
- Levelling during an outage needs a local network outside the windows. Whether the generator has one was not checked.
- `sending` and `receiving` do not tell media from work. With transfer classes on the wire, they could.
