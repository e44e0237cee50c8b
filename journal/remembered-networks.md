# What a device remembers about its network

**Problem.** Every sync detected anew that UDP was dropped or throttled, or that large packets vanished, and paid 4 to 17 s for it. A short sync also never learned its link's loss, so it sized its repair symbols for 1%.

## Verdicts

`GANNET_CASES="udp_dies,small,auto,1" cargo test --release -p gannet-cli --test process measure_syncs_on_link -- --ignored --nocapture`: six syncs of 50 kB up and 300 kB down, in seconds, with 0.4.0 on a loaded machine and otherwise on 4 idle cores.

| Profile | 0.4.0, every sync | First sync | Later syncs | `GANNET_TRANSPORT=tcp` | Floor |
|---|---|---|---|---|---|
| `udp_dies` | 4.2 to 4.3 | 4.2 | 0.62 to 0.65 | 0.62 | 0.40 |
| `vsat_udp_dies` | 14.8 to 15.5 | 14.6 | 5.2 to 5.3 | 5.3 | 2.37 |
| `udp_throttled` | 4.0 to 7.0 | 7.0 | 0.62 to 0.66 | 0.62 | 0.40 |
| `vsat_mtu_1200` | 16.8 to 18.1 | 9.2 | 3.3 | Never | 2.37 |

Without a fault, such a sync takes 3.2 s on VSAT. A bulk upload in that black hole, which 0.4.0 did not finish, took 1.29 floors in one run and 3.0 in another, before the last fix of the [ceiling](congestion-control.md#wrong-guesses).
Transfers with a 0.4.0 relay and with a 0.4.0 device completed on five profiles, with every file compared.

**Short windows over TCP.** `sync --wait` now gives up a silent stream as a daemon does. An upload through windows of 5 to 15 s went from 1.91 to 1.19 floors on broadband. On VSAT it did not finish in 200 s, and now takes 1.53 and 1.86 floors in
two runs, a **miss** of 1.3: each window starts with three round trips and the kernel's slow start, and 1.3 to 1.5 times the payload is sent. UDP took 1.24.

| Choice | Reason |
|---|---|
| A network is the local address and the round trip | Both are known without a packet. The public address would need a new message. Two networks that agree in both share a verdict for an hour, which costs TCP's time and nothing else |
| An MTU verdict has no network | A large ping corrects it after 64 packets. The client passes it to the server in a field of its announcement that 0.4.0 ignores |
| TCP must win its trial, by 1.5 times | It used to stay at 85% of UDP's throughput, so every false alarm ended on the slower protocol |
| A ping leaves when TCP starts its handshake | In a black hole TCP's handshake passed, won the race and then carried nothing: one first sync took 26 s |

**False alarms.** Aggregation delivers the first packets as fast as a token bucket does. Two tests on the sender failed: the lowest recent capacity, and its spread. Pacing locks onto the slots, so the estimate can be stable and 1.5 times too high.
The receiver sees whether pairs are still tight, and reports it in a bit of its acknowledgements. In the simulation, the bulk runs that were flagged went from 80 to 100% to none on the slotted profiles, and from 30% to none on Starlink.
A policer on all traffic is still flagged, and costs one trial a day.

## The last packets of a sync

Time over the floor at p99 of 2,000 reconnects after a probe, in virtual time. Each column adds one change.

| Profile | Bytes up, down | Before | New controller, and an overdue tail is sent again | Remembered loss |
|---|---|---|---|---|
| `wifi_loss_5` | 3,000, 12,000 | 2.18 | 1.86 | 1.13 |
| `wifi_loss_10` | 3,000, 12,000 | 2.76 | 2.22 | 1.43 |
| `wifi_loss_20` | 3,000, 12,000 | 15.3 | 3.12 | 1.55 |
| `wifi_loss_10` | 50,000, 300,000 | 1.76 | 1.58 | 1.19 |
| `vsat_burst_loss` | 3,000, 12,000 | 2.20 | 1.94 | 1.94 |
| `vsat_burst_loss` | 50,000, 300,000 | 2.09 | 2.09 | 2.09 |
| `starlink` | 50,000, 300,000 | 1.39 | 1.38 | 1.38 |

A lost tail used to cost two round trips: a ping to reveal the loss, and the retransmission. Sending every flight again on a timer had caused the [collapse on narrow links](narrow-links.md), so the copy needs
a link that is known to carry it in half a round trip. With a memory that was ten times too high, the first version sent up to 2.8 times the bytes. Sharers now need a measured capacity, and a lone flow waits for one packet at a tenth of the remembered one.

The remembered loss counts gaps in the packet numbers, not packets, so an overflow or an outage adds little to it.

**Miss: bursty loss on VSAT.** A burst loses half of the packets for 200 ms, and a flight of 12 kB lasts 50 ms. About 6% of the flights in each direction meet one. Covering that needs more than twice the bytes in every sync, so those pay one
round trip, which is 1.54 floors at p95. The slowest 1% also wait for a timeout.

## Probes

| Case | Change | Basis |
|---|---|---|
| Absent remotes behind tinyproxy | Each unanswered CONNECT holds one of its connections for 130 s, so one remote alone would hold 60. A process now makes one every 12 s for reached remotes and one every 40 s for the rest, so it holds about 15 | A daemon with 16 absent remotes held 33 to 45 in its first 130 s, since the first request to each address and port leaves at once, and then 13 to 15. After an outage of 140 s its edit was held in 3.9 s. 0.4.0 held all 100 throughout, and had not pushed after 40 s (one run each) |
| A link that comes and goes | After an outage of up to 25 s, the next gets 40 faster probes | The wait for a probe falls from at most 1.25 s to 0.2 s after outages of up to 4 s. This is computed, not measured |

**Miss: one round trip less after a silent return.** A push needs the link to be known as up, and then its own round trip. To save the first, each probe must carry the push. A day of probes at 1.25 s has 43 bytes each within 3 MB, and the
handshake alone has 157 plus 28. At that size a probe could leave every 5.3 s, which adds 2 s to the mean wait in order to save 0.05 to 0.8 s. Keeping the session on the relay would shrink the probe to 56 bytes and serve
downloads a round trip sooner, but not pushes, and work time includes both. It was not built.
