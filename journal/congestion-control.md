# Congestion control on links that change

**Problem.** On the [link profiles](link-emulator.md#link-profiles), bulk transfers took 1.2 to 3.9 floors where the kernel's BBR took 1.1 to 2.1. The controller set its rate to the
latest delivery rate times a gain that fell with delay and loss. Every cut lowered the next delivery rate, so a signal that the flow had not caused was compounded.

**Decision.** The bandwidth is a maximum over 1.5 round trips, and a window bounds the flow's own queue. Delay lowers the gain only as far as others use the link. Loss is tested
by sending less than arrives. The code is `crates/gannet-transport/src/udp/flow/congestion`.

## Three designs

Time over the floor of 30 s of data, download and upload, as means of 2 to 24 seeds in virtual time. Headers alone make 1.05. The queue is the download's median, in nominal round trips, and includes the link's own jitter.
`GANNET_PROFILES="certus cell_jitter" cargo test --release -p gannet-transport --lib measure_profiles -- --ignored --nocapture`

BBR is the steady state of version 1 after the same jump, without its drain phase and its allowance for aggregation. It is in the commit "Try BBR's steady state after the jump to the capacity".

| Profile | Old | BBR | New | Queue: old, BBR, new |
|---|---|---|---|---|
| `steady` | 1.05, 1.05 | 1.06, 1.06 | 1.05, 1.05 | 0.38, 0.06, 0.43 |
| `starlink` | 1.11, 1.09 | 1.06, 1.06 | 1.05, 1.05 | 0.18, 0.75, 0.45 |
| `wifi_loss_10` | 1.65, 1.38 | 1.14, 1.09 | 1.06, 1.07 | 0.04, 0.05, 0.53 |
| `wifi_loss_20` | 3.31, 2.24 | 1.71, 1.29 | 1.07, 1.13 | 0.02, 0.02, 0.56 |
| `vsat_burst_loss` | 1.23, 1.17 | 1.07, 1.06 | 1.08, 1.08 | 0.21, 0.04, 0.32 |
| `cell_jitter` | 1.34, 1.17 | 1.06, 1.05 | 1.05, 1.06 | 0.20, 0.64, 0.74 |
| `wifi_jitter` | 1.16, 1.10 | 15.9, 3.09 | 1.10, 1.11 | 1.98, 0.00, 1.33 |
| `cell_swing` | 1.12, 1.11 | 1.26, 1.14 | 1.11, 1.12 | 0.40, 0.80, 0.46 |
| `cell_stalls` | 1.05, 1.05 | 1.49, 1.66 | 1.05, 1.05 | 0.31, 0.13, 0.43 |
| `certus` | 1.27, 1.18 | 1.41, 1.22 | 1.12, 1.09 | 0.49, 0.65, 0.86 |
| `vsat_policer` | 1.27, 1.28 | 1.06, 1.05 | 1.08, 1.06 | 0 |
| `cubic_short_buffer`, download; cubic's share | 1.21; 56% | 0.63; 17% | 0.85; 38% | |
| `cubic_vsat_short_buffer`, the same | 2.65; 80% | 1.29; 60% | 1.12; 55% | |
| `cubic_vsat`, the same | 7.90; 93% | 1.97; 73% | 1.61; 68% | |

With new seeds and other rates and round trips, downloads went from 1.71 to 1.07 (10% loss), 1.29 to 1.05 (jitter), 1.21 to 1.10 (Certus), 1.16 to 1.05 (a policer) and 5.4 to 1.7 (beside cubic).

BBR's long maximum filter is right for loss and wrong for a rate that changes, and its probing is too slow after a stall. The simulation agreed with real processes within 10% for the old controller on loss,
jitter, Certus and the policer. Beside cubic on VSAT it did not (7.9 floors against 3.3 to 3.9), because the real client had changed to TCP.

## Real processes

`GANNET_CASES="certus,up,auto,1 certus,up,cubic,1" cargo test --release -p gannet-cli --test process measure_syncs_on_link -- --ignored --nocapture`: `sync --wait` with process start and checkout, and one plain
TCP connection. Cells are floors for seeds 1 and 2. The new column ran on 4 idle cores before the last fix of the ceiling, and the others on a loaded machine. On Certus the two runs did not start at the same point of the trace.

| Case | 0.4.0 | New | Kernel BBR | Kernel cubic |
|---|---|---|---|---|
| `cubic_vsat`, down | 3.32, 3.94 | 1.35, 1.85 | 2.07, 2.07 | 3.25, 4.26 |
| `cubic_vsat_short_buffer`, down | 1.84, 2.70 | 1.18, 1.09 | 1.29, 1.58 | 3.13, 3.13 |
| `cubic_vsat_upload` | 2.61, 3.38 | 2.03, 1.50 | 1.94, 2.21 | Over 3.7 |
| `wifi_loss_10`, down | 1.61, 1.65 | 1.11, 1.08 | 1.08, 1.10 | |
| `cell_jitter`, down | 1.41, 1.41 | 1.08, 1.06 | 1.08, 1.08 | 1.06, 1.09 |
| `certus`, up | 1.20, 1.31 | 1.11, 1.07 | 1.22, 1.44 | 1.03, 1.07 |
| `certus_stalls`, down | 1.11, 1.30 | 1.02, 1.16 | 1.06, 1.20 | 1.02, 1.09 |
| `vsat_policer`, up | 1.35, 1.29 | 1.09, 1.08 | 1.13, 1.17 | 1.11, 1.08 |
| `vsat_tdma`, down | 1.35, 1.35 | 1.11, 1.10 | 1.21, 1.21 | 1.11, 1.13 |
| `vsat_on_demand`, up | 1.30, 1.38 | **1.55, 1.32** | 1.46, 1.45 | 1.14, 1.14 |

625 MB at 500 Mbit/s and 300 ms took 13.7 s, which is 364 Mbit/s with the start and the checkout. 0.4.0 had reached 204.

## What each part gains

These were measured on the prototype, each against the step before it, so they do not add up exactly.

| Part | Without, with |
|---|---|
| A window with an allowance for bursts, instead of the gain's response to delay | `cell_jitter` 1.13, 1.05 |
| Bursts are measured against the link's capacity and the pacing rate, not the flow's bandwidth | Queue on `cell_swing` 1.8, 0.5 |
| Delay still lowers the gain of a flow with a part of the capacity | Queue of 4 flows on a deep buffer 2.1, 0.4 |
| Bursts excuse that much delay | `certus` 1.20, 1.11; its queue 0.7, 0.9 |
| Loss can count as random | `wifi_loss_10` 6.9, 1.07 |
| A ceiling after a backoff that cured the loss | Bytes sent over the payload on `policer` 1.28, 1.13 |
| The worst interval is left out of the loss | `vsat_burst_loss` 1.15, 1.08 |
| A backoff starts from the median delivery rate, not the mean | `vsat_policer` 1.13, 1.07 |
| A flow keeps a part of its share in a queue that overflows | `cubic_vsat` 32, 2.2. With that part ending at 30% loss instead of 20%, 1.6 |
| A baseline that follows a longer path | `cubic_short_buffer` 1.29, 0.98; nothing elsewhere. A route change needs it |
| A receive window of 32 MiB instead of 8 | `fast_500_300` 1.10 floors in virtual time, which is 446 Mbit/s; 8 MiB permits 224 |

## What it costs

`cargo test --release -p gannet-transport --lib measure_shared_links -- --ignored --nocapture`, one seed. Cells are old, new.

| Flows, kbit/s, round trip, queue | Behind one address: floors; dropped; queue in round trips | Behind a relay's link with a third of their capacity: the same |
|---|---|---|
| 4, 20,000, 50 ms, 1 s | 1.05, 1.05; 0; 0.34, 0.44 | 1.11, 1.12; 0; 0.66, 0.57 |
| 4, 20,000, 50 ms, 200 ms, 10% loss | 1.71, 1.07; 0; 0.01, 0.05 | 1.42, 1.07; 0%, 4%; 0.08, 2.5 |
| 8, 2,000, 650 ms, 650 ms | 1.06, 1.06; 0.8%, 1.2%; 0.37, 0.38 | 1.13, 1.10; 6%, 12%; 0.80, 0.96 |
| 8, 2,000, 650 ms, 6 s | 1.06, 1.06; 0; 0.66, 0.31 | 1.11, 1.19; 0; 1.2, 3.0 |
| 16, 20,000, 50 ms, 32 packets | 1.09, 1.06; 9%, 8%; 0.35, 0.33 | 1.15, **1.48**; 13%, **30%**; 0.36 |
| 32, 50,000, 50 ms, 50 ms | 1.06, 1.07; 4%, 5%; 0.74, 0.93 | 1.17, **1.40**; 12%, 16%; 0.99, 0.96 |
| 32, 20,000, 300 ms, 50 ms | 1.10, 1.10; 8%, 11%; 0.10, 0.12 | 1.18, **1.58**; 14%, 22%; 0.16, 0.14 |

Floors are those of the last flow, and drops are relative to the bytes carried.

A flow cannot tell one cubic flow from many Gannet flows behind other addresses. Keeping a share beside the first therefore drops more packets among the second, and the last of them finishes later. It matters
when a relay's own link is oversubscribed by more than 1.7 times.

Of 2,538 links of the [narrow sweep](narrow-links.md), 10 missed its goal before and 12 after, and the mean time went from 1.129 to 1.137 floors.

## Four later corrections

All are in virtual time, with the commands above.

| Symptom | Cause | Change | Before, after |
|---|---|---|---|
| Seed 3873 of the sweep: 32 devices on 40 and 10 Mbit/s, a queue of 48 kB | Not the controller, as I had guessed. One client lost its first flight but for a ping, and then the server's only response | The server repeats a response that has no data to follow it | 4.44 floors, 1.8 |
| `policer_loss`, a policer and 5% of random loss | Far below its share, a flow could not count 5% as random. A verdict on 30 packets also saw no loss by chance, and lowered the ceiling | Up to 10% is plausible at any rate, and verdicts are pooled | Down 1.64, 1.06; up 1.35, 1.06. The bound alone: 1.07 and 1.08 |
| A resumed sync of 122 kB each way on `vsat_tdma` | Time slots inflate the first estimates, and the jump overflowed the queue | The jump is at most twice the remembered capacity | Median 1.25, 1.06. With 1 MB down: 1.23, 1.09, and bytes 1.47, 1.18 |
| The three bold rows above, as floors and drops | | The pooled verdicts | 1.48 and 30%, 1.31 and 26%; 1.40 and 16%, **1.48** and 17%; 1.58 and 22%, 1.39 and 19% |

With these, the sweep passes on 4,000 seeds: 17 links miss its goal, and none exceeds its bound. A tester's real processes took 1.14 to 1.25 floors behind a policer with loss, and up to 1.82 before.

The drops behind a relay's link did not return to 13%. Every variant that lowered them gave up the share beside cubic:

| Variant | Drops in the first bold row | `cubic_vsat`, in floors |
|---|---|---|
| Kept | 26% | 1.6 |
| The share ends at 15% of loss, over a longer average | 19% | 3.2 |
| That bound grows with the queue's depth, from 10%; from 15% | 20%; 20% | 2.6; 1.9 |

A relay that knows its capacity avoids the conflict, because it [schedules its outgoing link](../docs/specification/connections.md#scheduling). No run of the load generator has compared the two controllers on a saturated link.

## Wrong guesses

| Tried | Result |
|---|---|
| Jitter as the mean minus the minimum of the recent delay | The flow's own oscillation counted as jitter, and a steady link held a queue of 2.3 round trips |
| Jitter as delay that changes against the delivery rate | No feedback, but `cell_jitter` stayed at 1.19. A rate that follows delay is the wrong tool there |
| Half of the packet-pair capacity as a floor, always | Aggregation inflates that estimate up to 50 times. The floor now needs an overflow, and uses the lowest recent estimate |
| A window alone, for all flows | Best for one flow. Four flows sent in clumps, took those for bursts, and queued 4 round trips |
| Subtracting the standing queue from the burst allowance | `wifi_jitter` 1.09 to 1.17, and no gain |
| A deeper cut for sharers under heavy loss | No fewer bytes on narrow links, and up to 15% more time |
| A ceiling that ages in units of its own intervals, and a verdict on four packets | Both trapped single flows at a low rate: `wifi_loss_20` 2.7 |
| A backoff without a lower bound | One interval with total loss set 2 kbit/s, and the next interval took 6 s |
| Narrow shared links sent more bytes because the loss response was weaker | They had fallen back to 548-byte packets: a full queue looks like a small MTU. Such links now need more evidence |

## Misses

| Case | What stands in the way |
|---|---|
| Certus: 1.09 to 1.12 floors, and cubic 1.03 to 1.07 | The rate changes fourfold within one round trip. Cubic keeps seconds in the queue, which a save would wait behind. A prototype with a queue of 2.5 round trips reached 1.06 to 1.08 |
| `vsat_on_demand`, upload: 1.3 to 1.55, and cubic 1.14 | The link grants capacity for a queue, and this flow keeps little of one |
| Cubic with a buffer of 6 s | A round trip takes 6.6 s, and the other flow's cycle is longer than the transfer. No transport is near the floor |
| 500 Mbit/s at 300 ms: 364 Mbit/s, and the goal is 430 | The jump is limited to 640 KiB per round trip, and five doublings follow. The transport alone reaches 446 in virtual time over 30 s. A jump four times as large took that from 1.100 to 1.075 floors, and was not kept. 430 allows 11.6 s for 625 MB, of which the wire and two round trips take 11.1 |
| A policer costs 1.2 to 1.3 times the bytes on VSAT | The jump sends ten times the rate for one round trip |
