# An idle or disconnected daemon on a metered link

**Problem.** An idle daemon used 13.8 MB a day: both sides sent a keepalive message every 5 s, each with a repair symbol and acknowledgements, on top of UDP's own
pings. With the relay down it repeated its whole first flight. The goals conflict: 3 MB a day is 35 bytes a second, and a returning link must be noticed within 3 s.

| Change | Effect by itself, computed from packet sizes |
|---|---|
| No keepalive message over UDP | Leaves a ping and its answer, 138 bytes every 15 s: 0.8 MB a day |
| Pings every 29 to 35 s | 0.34 MB over IPv4, 0.44 MB over IPv6 |
| A stateless probe of one byte, in place of the first flight | 29 bytes every 1.25 s: 2.0 MB. It adds one round trip to a reconnect. |
| Only the last route is probed often | A SYN has 60 bytes, so UDP and TCP together do not fit at this rate |

| Rejected | Why |
|---|---|
| Pings every 2 minutes | A relay must keep a silent connection for longer than the interval, or a short outage goes unnoticed. A restarted relay is also found only by the next ping, which now takes up to 35 s. |
| Learning a NAT's timeout from a changed source port | Linux keeps the port. The interval now falls when a ping's answer reports undelivered data, which is the harm itself. |
| The handshake request as the probe | 185 bytes every 3 s is 5.3 MB. |
| A probe with the connection id | With the ICMP error of a stopped relay, 102 bytes every 3 s leaves nothing for the other routes. |

Measured with a real daemon at 650 ms, over 3 minutes each, once, on a loaded machine
(`cargo test -p gannet-cli --test process measure_traffic_of_a_daemon -- --ignored --nocapture`):

| Idle | Link down | Relay stopped | Data leaves after the link's return, 6 outages |
|---|---|---|---|
| 0.38 MB a day | 2.47 MB a day | 2.75 MB a day | 0.75 to 1.70 s |

The probe's round trip is partly won back. Its answer carries an address token, with which the relay may answer the first flight with 30 packets instead of three times its size. 30 kB then
arrive before any acknowledgement (`valid_address_token_lets_the_server_send_30_kb_before_any_acknowledgement`). The effect on sync times was not measured by itself. A single `sync` sends no probe and gains nothing.

## Short outages

I expected a connection that survives an outage to be the quickest way back. In a short run of `field-day.toml` with gaps of 8 to 10 s, those were the worst samples: 3.2 to 5.8 s through
the proxy, 1.2 to 2.6 s on TCP and 5.9 s on Iridium. Retransmission timers had backed off on both sides, and the request in the stream predated most edits.

A daemon now probes when an answer is overdue, and gives up the connection if the probes are unanswered too. In one further run, the worst were 1.3 s on TCP and 4.0 s on Iridium. One proxy sample
still took 4.1 s, without a detected outage. Its round trip had probably been taken from a CONNECT that waited for a repeated SYN, so the estimate is now bounded by the handshake's.

An outage that ended before the probes' deadline still left the old connection to its timers. Two changes followed: an answer that overtakes a lost probe replaces a silent connection at once,
and UDP's controller ignores an interval in which a ping was lost too. A flight that an outage dropped had counted as an overshoot, which probably explains saves of 9 and 10 s.
`measure_returns_after_short_outages` saves 16 kB at the start of eight outages of 2.5 to 10.2 s. Cells are the mean and the worst seconds from the link's return, in one run each on a loaded machine.

| Round trip, kbit/s | TCP before | After | UDP before | After |
|---|---|---|---|---|
| 40 ms, 20,000 and 5,000 | 1.08, 2.2 | 0.75, 1.1 | 0.28, 0.4 | 0.32, 0.5 |
| 300 ms, 100 | 3.00, 5.4 | 2.42, 3.1 | 2.79, 3.5 | 2.46, 3.6 |
| 800 ms, 704 and 352 | 3.99, 6.1 | 2.82, 4.9 | 3.05, 10.1 | 1.70, 2.3 |

TCP and HTTPS exchanged keepalives every 5 s, which is about 4 MB a day by packet sizes. See [network-7](bugs/network-7.md).

## Keepalives to a slow relay

The tests of idle traffic failed on an overloaded machine, with 1.4 to 1.5 kB in 30 s against a limit of 1,040 bytes. An unanswered keepalive was repeated like lost data,
after one round trip and then doubling, and the relay later answered every copy. Pausing the relay for 3 s out of every 3.3 reproduced it: the worst of four daemons used 2,157 bytes.
With a first timeout of 1 s when no data is outstanding, the worst used 252 (one run each). The cost: a lost keepalive finds a restarted relay up to 1 s later.

That was one of two causes, and the failed runs' logs do not say which they had. In the other, TCP won the handshake because the relay answered UDP late, and TCP's keepalives
exceed a limit that is stated for UDP. The tests now block TCP until they start to measure. On 2 overloaded cores, 2 of 18 runs still failed because the daemon took 27 to 30 s to start.

## The first probes of an outage

The first probes of TCP and HTTPS waited 3.9 s plus 16 round trips, in which the kernel sends seven SYNs each at 300 ms (computed). The test of the daily budget
then measured 3.04 MB in five of six runs. After UDP has worked, they now wait 3.9 s plus 4 round trips, and the later long probes are unchanged.

## Surviving a lost probe: not built

A lost probe or answer costs one interval: 2.1 s over TCP, which is 6 floors at an airport, and 1.25 s over UDP, which is 0.6 floors over Iridium.
In 139 airport samples on a loaded machine, six had that loss, among them the five worst. The options are computed from packet sizes.

| Option | A day without the relay | Verdict |
|---|---|---|
| Probes in pairs | 4.5 MB over UDP | Over the budget |
| Pairs at twice the interval | Unchanged | The benchmark counts from the first packet, so its p99 would fall. From the link's return, the mean wait would double, and p99 rise from 1.9 to 2.5 s. |
| The handshake as the probe, to gain a round trip | 13 MB | Over the budget |
| A SYN every second, as the kernel repeats it | 5.2 MB | Over the budget, and still 4 floors |
| A UDP probe every second | 2.97 MB | Gains 0.25 s and leaves no margin |
| Faster probes in an outage's first minutes | Depends on the outages | It fits the workload's gaps of 20 to 60 s, and not a night without a link. |

On idle cores, a lost probe took an Iridium sample to 1.69 floors. The two worse ones of 134, at 2.14 and 3.13, were in a daemon's first second. Their first answer came 1 s late, for a cause that was not traced.
