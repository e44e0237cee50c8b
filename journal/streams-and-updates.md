# Blocks inside the exchange, and changes without a request

**Problem.** An [attached](attachments.md) block waited in a cache until a want had been written, read back and inspected, and two
lanes had to be reordered. Each change also cost every online member `Changed`, `Open` and `Done`.

## Streams

A stream follows its operations in the session lane. A version whose root a verified operation names goes straight to the block writer.

`gannet-bench run workloads/many-saves.toml --skip-baseline --set seed=71`: nine huts at 22 kbit/s, each with about 300 one-line saves.
One run each, on 8 cores. The generator marked the timings of the first row invalid. The later builds include the repository worker and
transport changes of the same day, so their CPU times are not the gain of streams alone. The last run ended at 85 s instead of 170 s.

| Build | Work p50, worst, s | Documents held p50, s | Pushed p50, s | Within the goal | Relay, device CPU s |
|---|---|---|---|---|---|
| 0.2.0 | 39.8, 73.5 | 39.8 | 25.5 | 8 of 9 | 2.9, 16.1 |
| Every version streamed (b5c4925) | 48.8, 71.2 | 37.0 | 48.8 | 0 of 9 | 1.4, 5.0 |
| **Current versions streamed, superseded ones offered** | 39.2, 57.5 | 36.1 | 39.2 | 9 of 9 | 1.9, 5.0 |

The wrong guess was that superseded versions are free if they go last. `pushed` came only when the whole stream had crossed. The probable
cause is a later session message that waits behind the stream in the transport's send buffer; that message was not identified.
It still waits behind the current versions.

In the three samples examined, operations are 54 to 61 kB and the documents' patches 4 to 12 kB. A replacement root could save at most
the 9 s between the work time and its floor, and was not built.

Chain hints stay for a chain that no stream brings: without them, 100 missed deltas take 101 round trips instead of 4.

Faults that tests found:

| Fault | Fix |
|---|---|
| A device kept a false acknowledgement (block seed 22) | No stamp for a stream with a version that is stored only as a base, and none accepted after a reported loss. The two were not tested apart. |
| A mirror that had not dialled served streamed repositories without a grant | Only an initiator serves before `Done` |
| A removed device streamed up to 1 MiB before its refusal arrived | 256 KiB behind a push, and no stream after a refusal |

## Updates

`perf record -e cpu-clock -g` of the 0.2.0 relay under `workloads/daemon-storm.toml` (120 daemons, 4.8 and 5.4 CPU s) shows 51% in the
kernel: 20% in `sendmsg` and 16% in `epoll_wait`. No function of the relay exceeds 2%, so the cost follows packets and wake-ups.
Streams alone left it at 5.0 s.

| Option | Verdict |
|---|---|
| An `Open` that waits for the next change | Saves the round trip, but not the request. Not built. |
| The exchange stays open after `Done` | Keeps two dictionaries per member and repository on the relay. Not built. |
| **One `Update` with segments, cursor and digest** | Built. Equal digests justify the checkpoint, so it names no base cursor, and any failure falls back to an exchange. |

A daemon asks for updates only if one configured remote has the repository. A relay and its mirror would both send each change.

Updates exposed a duplicate. The relay has an operation some milliseconds before its blocks, so the update's stream is empty and a late one follows.
The device requested the root meanwhile, and the request crossed the late stream: in six runs with three downloads of 60 kB, 9 of the 18 crossed the link twice.

| Option | Verdict |
|---|---|
| Leave the announcement unanswered until the root is complete | An office's sync would wait for a hut's upload. Not built. |
| Answer a request for a streamed block with `Absent` | Does not cover a request to the other relay, and the record never expires. Not built. |
| **Query such a root before requesting it** | Built: 0 of 18. The answer arrives behind the stream. |

Relay CPU s on `workloads/daemon-storm.toml` with 8 cores, which the generator saturates, so all but the last run have invalid timings:

| Seed | 0.2.0 | Streams only | With updates |
|---|---|---|---|
| 91 | 7.4 | 7.5 | 5.0, 7.5 (under `perf`), 7.1 |
| 92 | 7.7 | | 6.4, with the site leader too |

The gain is within the noise of these machines, and far from the goal of a half. In the profile, the UDP connections and their socket take 34%, sessions 16%,
block jobs 10%, sleeps 8%, handshakes 5% and the history's writer 3%. Most packets carry catch-up data, which updates do not change.

## A request could still cross a late stream

`round_trips::exchange_that_crosses_an_update_does_not_repeat_its_stream` fails in 1% to 2% of runs with 48 copies at once (3 of 300, and 16 of 700 with tracing), and failed once in CI under load.
The crossing exchange is not the cause. The relay forwards an operation before its blocks are written, and streams them later. The receiver assumes that the answer to its
query arrives behind that stream, and two things break the order: the answer can precede the stream's plan, and the receiver handles the two lanes in separate tasks.
It then requests the root, and gets it twice. The result is right.

Holding the answer until the stream's header is sent gained nothing by itself (38 of 2,000), and was not kept. Sending `Holdings` in the session lane as well should close the race, but 0.2.0
skips such frames, and it could then be handled after a later `Invalidate`, which risks a false "held". 

**The fix** keeps `Holdings` in its lane and does not delay it. A `Barrier` before it announces one more stream, which may be empty, and the receiver already waits for
announced streams. That stream can overtake its `Barrier`, so the count of announcements is signed. It costs 50 bytes, on a link that has had late roots.
The test is unchanged, and passed 600 of 600 runs, 16 at once, at a load average of 200. Without the fix, `late_root_is_not_requested_when_holdings_overtakes_its_stream` requests 2 of 3 roots.
