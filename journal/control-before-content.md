# Control messages before content

With both directions busy, [time estimates](page-and-time-estimates.md) missed because the transfers really stalled. All runs are `measure_estimates`, with debug
builds on 32 cores at a load average of 90 to 270. A link is written as kbit/s down, up, round trip in ms, loss and size in percent. The measurement now also reads
the progress bar of `sync` on a terminal. A temporary trace of every message and estimator input showed each cause below.

## The waits

| Wait, at 22 kbit/s | Cause | Change |
|---|---|---|
| `Checked`, `Arrival` and receipts: 31 s | A stream piece in the session lane filled every write, and the blocks lane got what was left | Two queues from the engine. Control gets the first quarter of a write. |
| The first request: behind up to 64 kB | An unmeasured flow accepted 32 KiB, the early buffer 16 KiB, and a write had 16 KiB | The flow accepts what its window can send, the buffer 5 KiB, and early writes have one piece |
| A download ran at a third of the rate for 13 s | The relay counted the previous `sync`, which had exited, as sharing the link | A flow whose client has ended its stream is not downloading |
| A commit: until a pull of operations ended | One exchange per repository | `Truncate` |

A quarter of a write, not all of it: 4,096 query entries are 131 kB, which must not precede a push.

`sync` with 144 kB up and 463 kB down on `88/22/1500/0/117`, whose floor is 55 s. Three simultaneous runs of each build:

| Change, each added to those above | Seconds | Estimates in range |
|---|---|---|
| None | 75, 83, 83 | 122/226 |
| Two queues | 67, 68, 68 | 128/190 |
| The flow's limit and smaller early writes | 62, 62, 62 | 145/174 |
| Everything else in this entry but the planned stream | 62, 62, 62 | 149/174 |

The sharer fix took a two-way `sync` on `22/22/1500/0/100` from 53 to 44 s, and from 22/48 to 39/39 estimates. The queues had not changed that case.
The wrong guess was that the window followed the smoothed round trip too slowly. Using the latest one changed a simulation of that link from 1.073 to 1.066 floors.
That only a first contact was fast pointed to the previous connection.

`Truncate` sets the pull limit to 0, so nothing in flight is lost, and the downlink idles for one round trip per commit. With small files in both directions on `3000/800/550/0/130`,
the page's transfer took 49 and 51 s against 63, 74 and 81 s. A restart of the exchange needs no new message, but discards up to two segments each time, so frequent saves
could starve the pull. It was not built.

## Faults of the estimate

| Symptom | Cause |
|---|---|
| 0 s with 8 s left; 23 s with 29 s left | Bytes that a receipt or `Pushed` confirmed left the remainder without counting as transferred, so the transport's count deducted them again. |
| 4 s with 36 s left | A stream that was planned behind another was in no count. It was found in the last runs below, and fixed after them: many files on the page then had 547/547 in nine transfers. |
| No time until 10 s | The first sample had the age of the last block, which without one was the Unix epoch's. |
| 45,000 s with 46 s left | A rate from a few bytes of answers |
| After a cut, 58 s with 39 s left | The relay reported the bytes that it had only after more arrived. It now does so with its first request. |
| `sync` showed a checkout's "0s left" | That bar replaced the transfer's. |

Replays of the traces compared estimators. Cells are misses over UDP on three links, then two lossy ones, then over TCP.

| Estimator | One direction | Both |
|---|---|---|
| Before | 17, 23, 78 | 62, 91, 388 |
| The age is bounded (kept; the rows below have it) | 12, 24, 78 | 62, 91, 388 |
| The first fifth is left out, not the first tenth (kept) | 11, 16, 52 | 57, 89, 362 |
| That, and the capacity bounds the rate (kept) | 11, 14, 52 | 53, 89, 362 |
| A window of 60 s | 12, 24, 77 | 68, 90, 392 |
| The capacity stands in for the first 30 s, with a window of 30 s | 0, 5, 78 | 58, 28, 382 |

The last row scores best and was rejected. A new case, beside another device's upload, showed that even 32 KiB at the capacity says 18 s with 42 s left.
Dividing the capacity by the sharer count then gave 105 s for 54 s after a cut, because the killed connection counts. A shared link now has no capacity at all.

## Result

Links that no choice had used: `3000/800/550/0/130 384/160/750/1/90 40/40/1200/0/150`. Builds alternated. The third new UDP run had a load average above 200,
and its pages gave a third fewer samples in one direction.

| Percent in range | One direction | Both | The upload's own time |
|---|---|---|---|
| UDP before | 98, 97, 95 | 85, 85, 94 | 71, 70, 85 |
| UDP after | 98, 98, 84 | 96, 96, 78 | 92, 86, 62 |
| TCP before | 89 | 56 | 40 |
| TCP after | 91 | 62 | 44 |

## Left

- TCP's two directions really vary by a factor of 3, and the kernel holds 16 KiB ahead of a receipt. No estimator in the replays removed over a fifth of those misses.
- A first answer of 30 packets delays all acknowledgements on an unmeasured narrow link.
- The uplink idles for a round trip between a push's stream of 256 KiB and the requests for the remaining roots.
- `Ack` and `Truncated` wait behind a segment of 54 kB, which is 20 s at 22 kbit/s.
- Operations that reach the relay during a pull count only in the next exchange. One download said 45 s with 65 s left.
