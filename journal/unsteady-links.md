# Stalls on links that come and go

**Problem.** A daemon behind tinyproxy had once not finished in windows of 4 to 8 s. In [the main job with gaps of 5 to 8 s](field-season-after-third-changes.md), one Wi-Fi sync took 24 floors and one hut's did not finish.
The Wi-Fi and hut groups alone, with the same seed, showed 18 and 10.6 floors for one device, and 7.5 for a hut. `workloads/unsteady-links.toml` showed the rest. Packet captures and a trace of the controller gave two causes.

## A stream missed a short outage

A connection that outlasts an outage waits for the kernel's retransmission timer, which has backed off to about the outage's length and can miss the next window too. The dialer therefore replaces it when a probe is lost.
During an upload it often sent no probe in time:

| Case | Why no probe was lost | Change |
|---|---|---|
| A probe was answered just before the outage, and the writer was blocked | The next silence was examined only when a keepalive was due, after 10 s. The link had returned by then | The bytes that moved are carried across probes |
| A proxy had buffered the whole upload | The relay's progress reports are as small as keepalives, so the connection looked idle | After an upload, each 1.5 s of silence is probed, until a silence is almost as long as an idle one |
| The answer was to a late retransmission of the SYN | Those drift from whole seconds, so it could pass for a queued answer. This case is from reading the code | One further probe decides |
| The opposite: a direct upload probed more than once a second, and any lost SYN could replace it | The relay says little while it receives | TCP's acknowledgements count as answers |

Work time in floors, as p50, p90 and worst of about 80 syncs, with seed 2, 200 s and 0.3 photographs per gap. Each is one run on a loaded machine.

| Windows of 4 to 8 s | Before | With the first three changes, and acknowledgements against a verdict | Acknowledgements also postpone a probe |
|---|---|---|---|
| TCP | 1.80, 7.22, 22.7 | 1.78, 2.76, 3.7 | 1.66, 2.64, 5.0 |
| tinyproxy | 2.02, 3.03, 9.1 | 2.03, 2.60, 7.3 | 2.01, 2.46, 2.9 |

The last change does not apply to a proxy, so the difference in that row is the spread of the runs. The changes were not measured apart. With 8% of loss the worst syncs were 4.5 and 18 floors before and 10 and 9.7 after, which shows no gain.

The slow Wi-Fi device was on TCP, which had won its first race. With these changes the worst Wi-Fi sync of that seed took 3.5 floors.

**Wrong guess.** I took the transfer through the proxy for one without progress. It progresses, but a window of 6 s loses 2.5 s or more: the wait for a probe, then round trips for TCP, TLS, the upgrade and the offer, then slow start.
A transfer of 1.8 MB with no saves beside it took 2.93 floors up before and 2.84 after, and all 24 finished. The earlier "unfinished" was also measured before silent transfers were probed at all.

## A relay kept an untested rate

On Certus the first 13 kB arrived in pairs that each shared a time slot, so the estimate was 54 MB/s on a link of 88 kB/s, and the rate jumped to its limit. Small messages then confirmed that rate, and nothing lowers the rate of a flow
that has little to send. The next download put 525 kB in flight, although the estimate had fallen to 102 kB/s. In the slow hut's sync, of which only the device was traced, 480 kB arrived behind one gap and the round trip reached 13 s. The unfinished sync itself did not recur.

The rate is now at most twice the larger of the estimate and the delivery rate. In virtual time, upload:

| | Before | **Twice the estimate** | Rejected: an interval's delivery rate is at most its sending rate |
|---|---|---|---|
| `wifi_jitter`: floors; queue in round trips | 1.080; 1.90 | 1.109; 1.09 | 1.115; 0.97 |
| `certus`: the same | 1.102; 0.83 | 1.114; 0.79 | 1.157; 0.74 |
| Wi-Fi, seconds from an outage's end until a save behind a transfer arrives, p99 | 3.99 | 3.55 | 4.79 |

Reconnects did not change. The bound acts only once the estimate has fallen. If a download starts before that, one round trip still leaves at the limit of 640 KiB, which is 7 s of Certus. A remembered capacity prevents that, except after an outage or a pause within a connection.

## A relay that is catching up kept its turn

In a full-size run with two relays, ships pushed after 30 to 157 s while one relay was being rebuilt and the other was healthy. A device exchanges a repository with one relay at a time.
The rebuilding relay refuses after 5 s and the device retries within 4 s, so the next exchange was always due before the turn was released. Most of one ship pushed within 5 s of one such connection's end.

After such a refusal, that relay's exchanges keep no turn. In `measure_saves_beside_a_relay_that_is_catching_up`, one daemon on VSAT, the slowest save while the relay was catching up went from 4.4 s to 0.8, in two runs each.
The ship's delay was not reproduced, no test asserts the change, and the first 5 s remain.

**Not explained.** One ship's document was never held in a window with three faults, and one on Wi-Fi appeared after 117 s. Neither was reproduced.

## A ship's sync made no progress

**Problem.** In that run, 78 daemons closed a connection for lack of progress. In a later one without faults, about 300 daemons on ships did so 15 times, after 54 to 76 s. The bug is open.

**Wrong guess.** I took it for a `Follow` whose wait for the leader outlasts the stall timeout. It cannot be: `Initiator::awaits_remote` leaves out open followers, so no stall timeout runs for them.

**What the logs show.** They have no transport trace, so the step from them to the cause below is an inference.

- Each of the 12 stalls in the daemon logs that were kept received a multiple of 36 bytes, from 0 to 252, which fits `Changed` notices and nothing else. The relay was sending, and answered no request.
- The timeout, twice the sum of 20 s and the path's allowance, restarts after 256 session bytes in either direction. So the device wrote almost none.
- One daemon recorded 3 s of `loss` as its stall began, and afterwards its first `sending`, which grew to all of its time.
- Eleven of the 12 were connections to the same relay. In that daemon the other relay synced within 2 s of the disconnect. `Turns` counts any received packet as activity, so a blocked connection keeps its turns.

**Cause.** Eight flows on `vsat_tdma`, 512 kbit/s up, block in the same way in virtual time, with one relay. This is a flow that sends small requests, and starts an upload at 12 s:

| Time, s | Estimate of its share, kB/s | Rate, kB/s | Unacknowledged, kB |
|---|---|---|---|
| 15 | None | 30 | 10 |
| 16 | 5,600 | 787 | 271 |
| 18 | 2.7 | 0.7 | 270 |
| 51 | 4.0 | 3.0 | 262 |
| 91 | 19 | 5.7 | 262 |
| 101 | 21 | 5.4 | 11 |

The first estimate of the capacity is 39 MB/s on a link of 64 kB/s, as when a pair shares a time slot. `jump_to_capacity` divides it by the sharers and only then applies its limit of 640 KiB per round trip, so the sharers lower nothing.
The relay's whole initial window of 256 KiB leaves into a full queue, and most is lost. Lost spans are sent before new ones, at the flow's real share, so the flow refuses writes for 83 s. All lanes share that stream, and the session's priority ends at the write.
A remembered capacity would bound the jump, but a follower may have measured none, and `RateController::restart` discards it. The simulated flows remember none.

The table has the longest time for which one of the eight flows refused writes, in seconds. Each uploads 1.5 MB. The two changes were trials, and are not in the code.

| Limit of the jump | All start together, 30 seeds: median; worst; runs of 54 s or more | Starts 2 s apart, 130 seeds |
|---|---|---|
| Now | 51; 92; 11 | 37; 83; 8 |
| Divided by the sharers | 23; 38; 0 | 31; 54; 1 |
| `STARTUP_WINDOW_BYTES` per round trip on a shared link | 4.7; 25; 0 | 7.2; 19; 0 |

If the relay cannot tell that the flows share a link, 61 of 150 runs reach 54 s, and the worst takes 236 s. Uploads that are divided between two relays are partly in that state, since each counts only its own connections.
The simulated allowances are often larger than those in the logs, so few of these runs would have ended in a disconnect. The wait is the same either way.

**Proposed fix.** Take the last row wherever no remembered capacity bounds the estimate, and keep `expected_capacity` across a restart. Its cost on fast shared links, such as a Starlink camp, was not measured, and that decides whether it needs a second estimate instead.
A connection whose writes are blocked should also lose its turns, so that the other relay takes the work. A longer stall timeout is no fix: the reconnect is what discards the lost bytes.

`upload_on_a_shared_vsat_link_blocks_writes_for_less_than_the_stall_timeout` is expected to fail. It covers the blocked writes, and not the driver's disconnect or the turns.

## False trials of TCP

The test for a shaper also fired on Wi-Fi, where jitter compresses the first pairs as a time slot does. Each option was run against 144 shapers of UDP, with buckets of 4, 8, 16 and 64 kB. False trials are the share of 60 or 100 long transfers.

| Option | Shapers detected, of 36 each | False: Wi-Fi | Certus |
|---|---|---|---|
| Before: 60% of tight pairs rule out a shaper | 35, 33, 33, 28 | 11% to 22% | 3% to 8% |
| The reference needs 8 pairs | 3, 22, 28, 28 | 5% to 7% | 2% to 3% |
| 30% | 34, 32, 31, 15 | 0% | 0% |
| 30%, but 60% after a burst of 16 pairs | 34, 32, 32, 28, and an existing test's shaper is missed | 1% to 3% | 0% to 2% |
| **40%, but 60% after such a burst** | 35, 33, 33, 28 | 4% to 7% | 0% to 2% |

The second row passed every test, and I nearly kept it. Only this sweep showed its cost, so the sweep is now a test. On other seeds Wi-Fi went from 18% to 10%, and `cell_jitter` stays at 5% to 6%.
A missed shaper costs several times the transfer, and a false trial at most a third of one, after which trials are eight times rarer for a day.

## Windows of 5 to 15 s over TCP on VSAT

`sync --wait`, upload, six seeds. A run's time jumps by a gap of 10 to 30 s when it needs one more window.

| Build | Floors |
|---|---|
| Before | 1.73, 1.55, unfinished after 200 s, 1.73, 1.62, 1.59 |
| The changes above | 1.71, 1.53, 1.39, 1.70, 1.64, 1.56 |
| TCP's wait for UDP leaves out the SYN's retransmissions, which had added up to 0.2 s | 1.72, 1.53, 1.63, 1.67, 1.62, 1.56 |
| Rejected: dial again after two retransmissions of the SYN, since Linux then starts with one segment | 1.73, 1.13, 1.39, 1.70, 1.63, 1.56 |
| UDP, three seeds | 1.40, 1.08, 1.36 |

The rejected change is in the commit "Try dialling again after a SYN was retransmitted twice". In windows of 4 to 8 s it took the mean of 12 transfers from 1.69 to 1.64 floors, and on a narrow link it would add a SYN to the queue.

By count, a mean window of 10 s loses 0.5 s to the probe, 1.8 s to three round trips and 0.3 s of data in flight at its end. With headers that is 1.42 floors before slow start, so the goal of 1.3 needs a round trip less than TCP permits.

## What remains

These are from `a9bc2f69`.

**Huts are not fixed.** With gaps of 5 to 8 s, a connection on Certus outlasts the gap, and work then waits behind the media that was in flight. In floors, for about 40 syncs per seed:

| Seed | p50: before, after | p90 | Worst |
|---|---|---|---|
| 9141 | 1.65, 1.56 | 4.0, 6.4 | 7.5, 10.3, which is 37 s |
| 9142 | 1.53, 1.39 | 4.2, 4.0 | 12.4, 10.4 |
| 9143 | 1.69, 1.40 | 4.0, 3.5 | 5.1, 4.9 |

So the untested rate was one cause, and not the main one. A trace shows round trips of 3 to 5 s while both directions carry media: each window must cover the other direction's queue, and the rate then falls to a quarter.
In virtual time a save waits 4.0 s after an outage behind an upload, and 8.6 s if a download runs too. Without the new bound that is 4.1 and 8.8 s. The real workload's gaps last 90 s or more, after which the connection is new.

**With 8% loss, single syncs take 20 to 26 s.** The two worst kept their connection across the gap, and no cause was measured for most of their time. That fits the kernel's retransmission backoff, but they were not captured.
If a stream has unacknowledged data while probes are answered, nothing replaces it. `tcpi_backoff` would show that on a direct connection, and nothing does behind a proxy.

**Media can arrive faster than a proxy's windows carry it.** Five of 22 media samples were unfinished there, two of them after 21 windows. In the one that I examined, syncs and transfers continued, and the backlog grew to 11 MB.

## A lost probe

It still costs one interval: 1.25 s, or less with [credit](probe-credit.md). With 1% of loss each way that is 2% of the reconnects, so it decides p99. Nothing was changed.

| Option | Why not |
|---|---|
| Probes in pairs | Within 3 MB a day the interval doubles. That adds 0.6 s to every wait and removes 1.25 s from 2% of them. Work time starts at the first packet, so it would show only the gain |
| The relay answers twice | It covers half of the losses. Receive offload can merge two equal datagrams, and 0.4.0 would then discard their token |
