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
