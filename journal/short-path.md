# The short path: where a reconnect's time and bytes go

All runs are `gannet-bench run field-day.toml --skip-baseline --set relay_core_count=2 --set scale=0.25 --set run_duration_s=300 --set seed=N`
on 8 idle cores, with timings that the generator marked valid and no violation. [Site rules](site-sharing.md) have their own entry.

## Roofline

The floor is two round trips plus the slower direction's bytes. A route has a least number of round trips of its own: 2 over UDP (probe, exchange),
2 over TCP before slow start, and 3 through a proxy (tunnel, TLS, upgrade), or 4 if the push exceeds the 4,800 bytes of the upgrade request.
Cells are medians of seeds 41 to 43.

| Group | Round trip, ms | Floor bytes of a site: up, down, kB | Bound by | Floor, ms | Goal, ms | Least on its route, ms |
|---|---|---|---|---|---|---|
| `office` | 30 | 7, 19 | round trips | 64 | 196 | 64, then the checkout |
| `airport_wifi` | 150 | 7, 28 | round trips | 395 | 692 | 500, with one round of slow start |
| `campus_proxy` | 60 | 8, 47 | round trips | 144 | 316 | 275 |
| `starlink_camp` | 50 | 36, 53 | round trips | 132 | 297 | 132, then the checkout |
| `vsat_ship` | 650 | 66, 47 | both | 2,437 | 3,756 | 2,437 |
| `iridium_hut` | 800 | 8, 36 | round trips | 2,066 | 3,198 | 2,066 |
| `narrowband_hut` | 1,500 | 35, 26 | uplink | 15,875 | 23,913 | 15,875 |

## Stages before the changes below

Median ms from the site's first packet, at 2f93c45 with seeds 41 to 43. The last column is 0.2.0 with seeds 41 to 46 and 400 s, whose generator is its own.

| Group | Samples | Link detected | First answer | Pushed | Operations stored | Synced | Checkout done | Work: median, worst | 0.2.0: median, worst |
|---|---|---|---|---|---|---|---|---|---|
| `office` | 99 | 31 | 71 | 78 | 77 | 80 | 132 | 120, 4,892 | 151, 1,138 |
| `airport_wifi` | 48 | 151 | 331 | 571 | 539 | 572 | 698 | 657, 2,956 | 662, 27,391 |
| `campus_proxy` | 28 | 63 | 421 | 553 | 498 | 572 | 627 | 620, 13,468 | 592, 10,055 |
| `starlink_camp` | 60 | 74 | 154 | 230 | 248 | 323 | 305 | 372, 1,519 | 376, 1,630 |
| `vsat_ship` | 112 | 685 | 1,767 | 3,554 | 5,318 | 6,271 | 1,549 | 6,271, 18,137 | 5,559, 16,991 |
| `iridium_hut` | 40 | 802 | 1,655 | 2,245 | 2,036 | 2,246 | 2,596 | 2,442, 17,388 | 2,970, 18,809 |
| `narrowband_hut` | 20 | 1,572 | 9,086 | 20,359 | 43,719 | 47,251 | 44,315 | 47,251, 93,841 | 44,366, 63,283 |

Bytes sent to the relay by message, in kB, over the whole run of seed 42. A temporary trace in the wire counted them. They include what was
written to a connection after its window had closed, and syncs that the end of the run cut short. Neither is in a floor, so the ratios are upper bounds.

| Group | Floor: operations, patches | Segments | Streams | Tips | Offers | Other | On the link |
|---|---|---|---|---|---|---|---|
| `office` | 151, 125 | 219 | 232 | 15 | 0 | 30 | 712 |
| `iridium_hut` | 66, 72 | 88 | 118 | 5 | 0 | 14 | 352 |
| `vsat_ship` | 150, 128 | 275 | 251 | 224 | 151 | 87 | 1,758 |
| `narrowband_hut` | 20, 21 | 63 | 69 | 14 | 13 | 18 | 231 |

## The worst samples

| Samples | Cause |
|---|---|
| 4.9 s in an office, 13.5 s behind the proxy | An operation from a hut hid the version that the relay held. Fixed below. |
| 17 s over Iridium | None: the floor of that catch-up is 20 s. |
| 2.3 s to detect the link at an airport, 1.9 s over Iridium | The first probe or its answer was lost, and the next leaves 2.1 or 1.25 s later. At 1% loss each way that is 2% of samples, so it decides p99. Probes in pairs would break the budget of [3 MB a day](metered-links.md). |
| 0.2 to 0.6 s in an office | The checkout of documents of several MB on 2 cores |
| Every ship and hut | Site rules: the download started only after the whole push, and most devices detected the link 1 to 3 round trips late. |

## The newest complete version

A checkout that finds content absent now installs the newest version that is complete, descends from the file's base and is effective. The simulator's
model had that rule, and the product did not. The path stays pending. No want is written for such a version: the relay's stream brings it,
and requesting it would spend a thin link on content that is about to be superseded. So a version above 64 KiB that no stream carries is still not shown.

With seed 41, the proxy group's worst sample fell from 13,468 to 678 ms.

## HTTPS

A packet capture at the proxy showed three causes for the 340 to 440 ms from the tunnel to the first answer, after [a wrong guess](https.md) about the initial window.

| Cause | Cost | Fix |
|---|---|---|
| The rustls server ranks P-384 above the offered X25519 share, and sent a HelloRetryRequest | 1 round trip | Neither side lists P-384 |
| tinyproxy uses Nagle's algorithm. It held the end of the request behind the client's separate `Finished`. | Up to 1 round trip and a delayed acknowledgement | One write per flight |
| It held the server's second segment until the client's delayed acknowledgement | 45 ms | The same, and `TCP_QUICKACK` toward a proxy |

The three were measured together. The first answer fell from 404 to 276 ms (seeds 41 and 43), and the median work time from 4.1 to 2.2 floors with seed 41.
Noise directly inside TLS, where the relay itself ends TLS, would save the fourth round trip. It needs a negotiation that inspecting proxies pass, and was not built.

## Acknowledgements on a narrow uplink

At 88/22 kbit/s a download got one acknowledgement of 78 bytes per packet, which is a quarter of the uplink. They now wait for the time of 1,000 bytes in the
return direction, at most a quarter of a round trip. Means of 40 simulated syncs with 41 kB up and 160 kB down, in floors and uplink kB:

| Devices, capacity | Before | 1,000 bytes, a quarter | 1,500 bytes, a half |
|---|---|---|---|
| 1, unknown | 1.21, 56 | 1.20, 48 | 1.20, 48 |
| 1, remembered | 1.14, 54 | 1.06, 47 | 1.05, 46 |
| 4, unknown | 1.71, 65 | 1.69, 60 | 1.69, 59 |
| 4, remembered | 1.46, 59 | 1.43, 52 | 1.45, 51 |

Withholding repair symbols until a long path is measured changed none of these cells, and was dropped. What remains for four devices on an unknown link
is their first flights of 12 kB each: they queue for 17 s, and the download's acknowledgements wait behind them.

## Checkouts on fast links

A checkout paused for four times its duration while any file waited, so the last piece of a stream could wait 200 ms or more. Intermediate versions made that worse.
The workload is `field-day.toml` with 8 office and 12 camp devices, windows of 3 to 5 s, seed 45, and the site rules of 0.2.0. Each entry is one run of 30 office samples.

| Change | Office work, mean ms | Within the goal |
|---|---|---|
| None | 246, 219 | 15, 19 |
| No intermediate version while a stream arrives | 199, 246 | 19, 18 |
| A pause of at most 1 ms per waiting file | 197, 211 | 18, 18 |
| Both | 194 | 22 |
| Both, and writes of at most 1 MiB | 179 | 22 |

The runs of one build differ by as much as the builds do, and the camps' means stayed between 321 and 366 ms. Only the last change has a separate measurement:
`strace` showed 17 ms for a write of 4 MiB and 0.7 ms for one of 2 MB, and `perf` put the difference in the zeroing of huge pages.

Device CPU has no dominant cost. In a profile of `field-day.toml`, checkouts took 15% of the samples, SQLite 20%, and UDP sends 6%.

## Both directions at once

One `sync` at 88/22 kbit/s uploads twelve files of 12 kB and fetches four of 100 kB. Its floor is 55 s. It took 99.7 s, because the first request left after the whole stream.

| Change, each added to those above | Seconds |
|---|---|
| The block engine is polled only when its queue is down to one write | 99.4 |
| A stream piece does not overtake an earlier message of the blocks lane | 99.6 |
| A flush during the handshake waits until an attempt has taken the early bytes | 77.6 |

The first two were wrong guesses at the first cause: the early buffer had accepted all 148 kB within a millisecond. Each bounds the same wait once the handshake has ended.
The 32 KiB that an unmeasured flow accepts, and two writes of 16 KiB, still precede the first request.
[Control before content](control-before-content.md) removed those waits.

## An exchange that crosses an update

In the case "both directions" of `measure_estimates` at 22 kbit/s, the 99 kB download often crossed the link twice. The wrong guess was that a request raced
the stream: a trace of the device's block messages had no `Request`. It had the same three roots named twice, and two streams of them.
The device had committed while an `Update` was in flight, so its `Open` had the older cursor and tips. The relay repeated the segment, and with it the stream.

The responder now keeps the position of its latest `Update`, and an exchange's stream excludes the roots up to it. A root that is still incomplete stays with
the first stream, and one that the device dropped is requested. The segments, at most 64 KiB per update, still cross twice: the exchange's digest check counts only what it delivered.

| The device saves 0 to 1.25 s before the other's sync | Runs | Link bytes, kB |
|---|---|---|
| Before | 34 | 299 to 302 |
| After | 36 | 183 to 189 |

The upload still has no estimate for up to 18 s, which was not examined. In six traces the first `Arrival` and `StreamReceipt` came 41 s after the upload's stream
was queued, at the end of the download: they wait in the blocks lane behind the relay's stream.

## Stages after them

Median ms with the changes above and the site leader, seeds 41, 43 and 47. The ships' and huts' gain is the leader's. Every sample finished, apart from six that the
end of a run cut short. One exceeds 3 floors plus 1 s, at an airport after a lost probe. There are too few samples for a p99.

| Group | Link detected | First answer | Pushed | Operations stored | Synced | Checkout done | Work: median, worst | Median floors | Within the goal | Seed 41, median work: 0.2.0, now |
|---|---|---|---|---|---|---|---|---|---|---|
| `office` | 31 | 71 | 81 | 78 | 83 | 155 | 106, 818 | 1.51 | 84 of 98 | 183, 143 |
| `airport_wifi` | 151 | 331 | 568 | 534 | 569 | 729 | 638, 2,875 | 1.55 | 38 of 47 | 740, 738 |
| `campus_proxy` | 63 | 276 | 319 | 308 | 323 | 394 | 367, 989 | 2.33 | 9 of 29 | 688, 443 |
| `starlink_camp` | 63 | 136 | 188 | 223 | 228 | 365 | 305, 1,359 | 2.36 | 28 of 58 | 632, 390 |
| `vsat_ship` | 679 | 1,594 | 2,524 | 2,779 | 2,905 | 1,383 | 3,397, 7,272 | 1.22 | 102 of 112 | 5,321, 3,283 |
| `iridium_hut` | 802 | 1,656 | 2,110 | 2,030 | 2,111 | 2,813 | 2,365, 17,404 | 1.14 | 38 of 39 | 2,942, 2,489 |
| `narrowband_hut` | 1,596 | 4,707 | 15,813 | 25,006 | 25,119 | 20,000 | 27,378, 37,628 | 1.42 | 12 of 20 | 35,950, 22,733 |

With seed 41, devices took 159 CPU s against 187 in 0.2.0, and the relay 9.6 against 10.8. In a run of the two groups without UDP (seed 46, 81 samples, short windows), the worst work
times were within the stream limit: 2,516 against 2,686 ms over TCP, and 737 against 1,195 ms through the proxy.

**Left.** A site's followers each offer every root that they got over the LAN, which is 16% of a ship's messages to the relay and 23% of a hut's. Offering only a chain's head
would be unsafe, since the relay need not record its bases as roots. One Iridium sample got a document 2.6 s after its sync, for a cause that was not examined.

## Current state first: not built

| Case | Stream | One patch | Most that a replacement root saves |
|---|---|---|---|
| `many-saves.toml`, seed 71, a hut with 300 saves | 38.6 kB | 11.8 kB | 10 s of 36.5 s. All nine huts are within the goal without it, at a median of 1.22 floors. |
| `field-day.toml`, a narrowband site | 25 to 30 kB | about 20 kB | 2 to 4 s of 47 s |

| Option | Verdict |
|---|---|
| A replacement root, as designed | Needs an alias in the tree, wants, custody, status and purge. The chain must still follow, so the uplink carries the patch in addition. |
| Each offline save as a delta against the last acknowledged version | No new format, but the history grows with the square of the saves. |
| A further version with the same content, committed before the push | No new format, but a neighbour's edit of the real version would conflict with it. |

The `pushed` stage of `many-saves.toml`, which [streams](streams-and-updates.md) had moved from 25.5 to 39.2 s, is 23.1 s at 2f93c45.

## Stages at 308c63e

Median ms of the nine runs in `docs/performance.md`.

| Group | Link detected | First answer | Pushed | Operations stored | Synced | Checkout done |
|---|---|---|---|---|---|---|
| `office` | 31 | 67 | 82 | 75 | 85 | 121 |
| `airport_wifi` | 151 | 329 | 803 | 828 | 844 | 861 |
| `campus_proxy` | 63 | 275 | 347 | 342 | 355 | 387 |
| `starlink_camp` | 58 | 121 | 204 | 210 | 221 | 289 |
| `vsat_ship` | 694 | 1,672 | 2,629 | 2,596 | 2,810 | 1,233 |
| `iridium_hut` | 802 | 1,653 | 2,555 | 2,528 | 2,569 | 2,934 |
| `narrowband_hut` | 1,580 | 4,406 | 15,004 | 18,096 | 15,779 | 7,146 |

The same measurement found the storm's fast links and `returning_fast` slower than in 0.1.0. Neither was profiled.
