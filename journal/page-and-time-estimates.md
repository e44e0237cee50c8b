# The page, and how long to stay online

All figures are from debug builds on a shared 32-core machine with a load average of 60 to 175, one run each, unless stated.

## Time estimates

The old estimate divided "offered, or all bytes ever sent" by a rate, so only a daemon's first upload was right.

`cargo test -p gannet-cli --test process -- --ignored --nocapture measure_estimates` follows transfers of 30 to 50 s over
emulated links. The table has the estimates, one a second from 5 s on, that were within 20% or 3 s.

| Design | 2 Mbit/s, one file | 256 kbit/s, one file | 22 kbit/s, one file | 256 kbit/s, many files |
|---|---|---|---|---|
| The sender counts what it hands to the transport; the receiver only deducts what it already has (25458ce) | 28/28, and 15/29 in a second run | 7/29 | 2/31 | 21/48 |
| The receiver reports arrivals every 1 to 5 s | 28/28 | 25/25 | 28/30 | 26/44 |
| Also, attached roots are not counted again in the offer queue, and reports are rarer (kept) | 28/28 | 27/27 | 28/31 | 46/46 |

The wrong guess was that buffers hold little. They hold 5 s at 256 kbit/s and 16 s at 22 kbit/s, so the first design said
"0 s" with 16 s to go, which is the dangerous direction. Downloads were right from the start, which pointed to the receiver.

Reports cost bytes. An 82 kB upload at 22 kbit/s took 101,794 link bytes without them and 103,653 with the second design. With
faster backoff, and none below 16 KiB, it took 101,344, so the rest is within the noise.

With the kept design, all six cases at 2 Mbit/s and five of six at 256 kbit/s have every estimate in range. Misses:

- At 22 kbit/s with a 1.5 s round trip, an upload has no estimate until about 9 s: the offer, the manifest and two reports take that long.
- Both directions at once: 17/33 at 256 kbit/s and 0/34 at 22 kbit/s (31/33 and 9/52 with the more frequent reports). Reports
  seem to wait behind the download's buffered data. So do requests: one trace shows the download idle for over 14 s behind the upload. A lane
  for small block messages should fix both; it was not tried.

### Operations, and no borrowed rate

Files of up to 4 KiB travel inside operations, which the block engine never sees, so 2,000 of them had no time for a minute. A push now
counts its unsent and unacknowledged segments, and each `Ack` is progress. It needs no new message. The rate of the previous transfer no
longer stands in for a new one's, because it can be wrong by any factor in the dangerous direction. The two changes were measured together;
only the row of 3 kB files depends on the first.

| Estimates in range | 2 Mbit/s | 256 kbit/s | 22 kbit/s |
|---|---|---|---|
| First upload | 29/29 | 29/29 | 27/31 |
| Tenth upload | 29/29 | 29/29 | 28/32 |
| Many files of 4.2 kB | 47/47 | 45/48 | 45/49 |
| Many files of 3 kB | 44/44 | 44/44 | 7/45 |
| Download | 37/37 | 38/38 | 39/39 |
| Both directions | 33/33 | 30/34 | 8/57 |
| After a cut | 28/28 | 28/28 | 28/32 |
| Beside unavailable content | 27/27 | 27/27 | 29/29 |

In each row with misses the worst sample is an absent time. At 22 kbit/s one segment takes over 10 s, so acknowledgements are too rare for
a rate. A download of operations has no time, because the responder does not state their size.

### The transport's count

Every absent time had one cause: the rate came from confirmations (an `Ack`, an `Arrival`, a whole message), and on a thin link those
are 10 to 25 s apart. The transport knows each round trip what has arrived. The rate now uses that count, and delivered bytes that are
not confirmed yet are deducted from the remainder. A responder announces a pull of 16 KiB or more with `Pending`.

One run per step, in this order, at 22 kbit/s:

| Step | What it changed |
|---|---|
| Transport's count; `Pending` | 3 kB files: 2/45 to 44/45. Their download has a time, but only from 20 s on: `Pending` shared a frame with a 54 kB segment. |
| `Pending` in its own frame; the measured capacity for the first 32 KiB | That download 40/40. First upload 26/30 to 29/29, tenth 27/32 to 32/32, after a cut 22/31 to 31/31. |
| Count received bytes out of order too | One lost packet had frozen the in-order count for 9 s (28/37). |

What failed:

- Treating all that the previous confirmation left unconfirmed as overhead. The lag is often longer than one interval.
- Taking the rate from the count after deducting overhead. Each deduction looked like a stall (many files at 256 kbit/s: 45/45 to 33/45),
  and adding it back gave rates above the link's capacity. Overhead is now the least unconfirmed amount in 48 KiB, and affects only the remainder.
- Presuming that a stream brings every named root that its header does not list. It said "0 s" with 21 s left, when the relay lacked those roots at the time.

Both directions at once still miss, and no estimator can help. At 22 kbit/s the upload is idle for 15 to 45 s, because its `Ack` and
requests wait behind the relay's block stream in the session lane.
At 256 kbit/s the same wait was 6 s in some runs, and until then the time is far too long. Remembered capacity was not used: the tests start without one.

The final code, with both runs at once at a load average above 100:

| Estimates in range, two runs | 2 Mbit/s | 256 kbit/s | 22 kbit/s |
|---|---|---|---|
| First upload | 27/27, 26/26 | 26/26, 28/28 | 29/29, 29/29 |
| Tenth upload | 29/29, 28/29 | 28/29, 28/28 | 32/32, 31/31 |
| Many files | 44/45, 45/45 | 45/45, 44/46 | 43/43, 45/45 |
| Many small files | 40/41, 40/40 | 39/40, 40/41 | 42/42, 36/43 |
| Download | 35/35, 35/35 | 35/35, 35/35 | 34/34, 34/34 |
| Download of small files | 36/36, 39/39 | 24/24, 23/39 | 39/39, 40/40 |
| Both directions | 28/28, 32/32 | 31/31, 31/31 | 10/34, 18/36 |
| After a cut | 27/27, 25/25 | 25/25, 25/26 | 30/30, 31/31 |
| Beside unavailable content | 25/25, 25/25 | 25/25, 25/25 | 27/27, 27/27 |

Four runs before the last of those fixes had 92%, 94%, 97% and 90% of all estimates in range. In two of them, many files at 22 kbit/s
had 35/48 and 12/46, with too short a time near the end. Neither that nor the download of small files with 23/39 is explained.
Single samples with many files are far too short. Probably a later commit is not counted yet at that moment.

### The store's count

That guess was right. A trace of the many small files showed the remainder fall from 1,232 kB to 20 kB and return, with 1,224 kB not held.
An exchange counts the commits after its snapshot only when tips or an `Ack` arrive, which at 22 kbit/s takes 20 s, and the repository's
offers are paused meanwhile. The remainder now also has whatever the store lists as unacknowledged beyond the connections' own counts.
The status's `bytes_not_held` was no option: it is the size of the files, before deltas and compression. The store is read only for
repositories with a running exchange. That cost was not measured.

| Run, after 87588c0 | In range | Without both directions at 22 kbit/s | Worst that is too short, without that case |
|---|---|---|---|
| Before | 930/977 | 891/903 | 14.8 s with 45.4 s left (8 misses in that transfer) |
| Before | 915/939 | 902/903 | 0.7 s with 41.0 s left |
| With the store's count | 960/999 | 921/924 | none out of range |
| With the store's count | 974/1013 | 935/937 | none out of range |

The other misses are too long, in the first 7 s. Both directions at 22 kbit/s had 39/74, 13/36, 39/75 and 39/76, from two faults of the transfer:

- The upload sends nothing for its first 15 s while the download runs, so it has no rate. The download's rate was not borrowed, because
  on an asymmetric link that is too short.
- In three of the four runs the 99 kB download crossed the link twice (300 kB of link bytes instead of 184 kB). The second copy is known
  only when the first ends, so the time was 0.8 s with 41 s left. An exchange had [crossed an update](short-path.md#an-exchange-that-crosses-an-update).
  With that crossing provoked, the fix took the link bytes from 301 to 183 kB, and the estimates in range from 1,286/2,536 to 805/1,351.

### Both directions, and TCP

The guess above, that the upload waits for receipts, was wrong. A trace of every message showed the transport's own acknowledgements 12 s late. A
device that has not measured its link asks for a first answer of 30 packets, 14 s at 22 kbit/s, and nothing overtakes those in the link's queue.
The relay's window then grew with that round trip, so the queue stayed. The measurement's only case was such a first contact; it now has an open connection and a
reconnect too, and reports the upload's own time. `GANNET_TRANSPORT` selects the protocol.

| Change, each measured alone unless stated | Effect |
|---|---|
| The window leaves out the flow's own queue until a rate is measured | Simulation, 30 seeds: longest queue after half the transfer 11.8 to 4.0 s, duration 41.5 s in both. Keeping the smallest round trip as a floor gave only 8.1 s, because the uplink's queue inflates that too. |
| `TCP_INFO` counts an upload's acknowledged bytes | One direction over TCP at 22 kbit/s: 175/228 to 255/268 |
| The rate leaves out the first tenth of the bytes, not the first 40% of the time | Replayed samples: TCP 896 to 925 of 1,053, UDP 964 to 966 of 1,032 |
| A slow status is recomputed when an upload ends | 2,700 files at 2 Mbit/s: the verdict came 5 s after the transfer (29/46). Afterwards all one-way cases at that rate had 265/265 and 262/265. |
| The first probe of an unlikely route waits 3.9 s, not 0.95 s | Over HTTPS with a round trip of 1.5 s, the daemon had never connected (0 of 11 cases, then 11). |

All changes together, at 22 kbit/s over UDP, six simultaneous runs of each build:

| Both directions | Before | After |
|---|---|---|
| Open connection | 195/210 | 210/210 |
| Reconnect | 210/222 | 212/224 |
| First contact | 38/231, in 42 to 53 s | 102/230, in 42 to 54 s |
| The upload's own time, all three | 146/544 | 227/520 |

One run of each protocol, at a load average of 120:

| Estimates in range at 2,000, 256 and 22 kbit/s | One direction | Both | The upload's own time during a download |
|---|---|---|---|
| UDP | 262/265, 257/257, 264/268 | 90/101, 92/93, 70/107 | 51/58, 52/54, 30/84 |
| TCP | 262/274, 277/280, 216/227 | 76/113, 82/113, 83/114 | 35/64, 49/71, 12/111 |
| HTTPS | 276/288, 271/273, 231/258 | 74/113, 82/100, 38/129 | 48/69, 46/78, 17/127 |

What remains:

- A first contact has no upload time for 17 s. A smaller first answer would cure that, and cost every faster link a round trip.
- A receipt waits behind about 12 kB in the relay's buffers, and behind up to 48 kB before the link is measured. The upload's time reaches 0 when its bytes have
  arrived, 4 to 8 s before that receipt.
- TCP fills the queues of both directions and then waits for retransmission timeouts. Its rate varies by a factor of 3 within a transfer.

Rejected after a replay: ignoring the first segment gained 9 samples over TCP, but nearly doubled the upload times that were under half the truth (7 to 13).
A shortest window as long as the wait for the first byte changed nothing over TCP.

[Control before content](control-before-content.md) continues this.

## Pushed changes

With polling alone the page stayed green for up to a second after a save. One request now waits for the schedule's change count, and its
answer triggers a poll. A waiting request in every tab would use up the browser's six connections, so the tab with a Web Lock waits for
all. The poll each second stays: it detects a hung daemon and samples the rates.
A slow status is returned as outdated, and only the next poll fetched its successor, so a test without polls timed out on a loaded machine.
A document with an outdated status now counts as a change.

## Cost of an open page

A status scans the working directory, so it cannot run per poll. It is recomputed when the settings, the history's position or the
daemon's jobs change, and until then the repository is "Checking", never green. Unchanged ones are recomputed in turn for 0.2% of the time.
The list is sent only when it differs.

`... --ignored --nocapture status_page::scale`:

| | 500 repositories | 100,000 files in a directory |
|---|---|---|
| Daemon's share of a core, page open / closed | 0.90% / 0.30% | 0.20% / 0.10% |
| Switching to Files | 16 to 22 ms | 142 to 208 ms |
| Switching to another screen | 3 to 31 ms | 2 to 45 ms |
| Any screen in a new tab | 109 to 145 ms | 98 to 339 ms |

At a load average above 60, Files with 100,000 entries took up to 1,049 ms, when it still sorted every name instead of selecting one page.

A release build spends about 125 ms of CPU on that listing, which reads every name to sort naturally. Finding a connection's owner in
`/proc/net/tcp` costs about 24 ms here.

## Access

A cookie would go to every port of 127.0.0.1, so the token stays in the path. A lasting token has two leaks: the browser's command
line, and another user's program that takes the port while the daemon is down. Linux names a socket's owner, which makes a leaked token
useless to other users there. A daemon that finds its port taken changes the token. What remains is a script that such a program leaves in an
open tab before it frees the port.

## View library

Preact with hooks is 15 kB, copied into the repository, and used through `h` calls, so there is no build step and `tsc` checks the
views. Its diffing keeps focus and scroll position, which the old page lost whenever a card changed. A worker paces the polling,
because browsers throttle a hidden tab's timers and its title is the verdict.
