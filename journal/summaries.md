# An unchanged sync of many repositories

**Problem.** Each repository cost an `Open` and a `Done`: 35 kB for 1,000, of which the upload takes 7 s at 22 kbit/s. With
windows of 10 s, some syncs never finished.

| Option | Verdict |
|---|---|
| The relay remembers each device's set | Lost at a restart, which is when every device reconnects. Not built. |
| One digest, then bucket digests | A repository that grants the key but is not cloned makes the digest differ for good, so an unchanged sync always takes 2 round trips. Not built. |
| An invertible Bloom filter | Fails past its capacity, which the device cannot estimate. Not built. |
| **2-byte bucket digests up; fingerprints of the differing buckets and one long digest of the rest down** | Built. It always decodes, and extra repositories at the relay cost only bytes. |

Entries hash the checksum of the operations and not the cursor, so a relay that was wiped and refilled matches again with no exchange.
Summaries start at 48 repositories, because they cost a round trip whenever the relay has a change. The relay builds its
index by member at the first summary.

An unchanged `gannet sync --all` of 1,000 one-file working directories over TCP, mean of 20, both builds side by side on a machine at a load of about 40:

| | Bytes up, down | Relay CPU | Device time |
|---|---|---|---|
| 0.1.0 | 20,200, 15,100 | 6.5 ms | 1.9 s |
| Summaries | 480, 123 | 4.5 ms | 2.3 s |
| 8 repositories, same build | 410, 216 | 2 ms | 0.07 s |

The wire cost is now constant. The relay still hashes and authorizes each repository, at about 2.5 µs. The device's time is not
the session's: it opens and scans each working directory before the sync and again after it.

`workloads/unchanged-repositories.toml`, one run each on the same loaded machine, simulated devices. Cells are sync time over the floor at the median and the maximum.

| | 22 kbit/s, 1.5 s | Four devices on 128 kbit/s, 650 ms |
|---|---|---|
| 0.1.0 | 2.41, some unfinished | 2.87, 6.46 |
| Summaries, with the new transport | 1.33, 1.71 | 1.31, 1.93 |

With no change anywhere and no loss, the first group takes 0.61 and 0.66 floors. With changes, the two round trips alone use up the
floor's allowance, and the transport's 3.5 kB of upload per connection add 1.3 s. Reaching 1.5 needs a smaller fixed cost, or a relay
that starts the changed repositories without knowing the device's cursors.

## Over UDP

`gannet-bench shapes --only many-repositories`, on a loaded machine. A packet capture shows 1 round trip for an unchanged sync or a push, and 2 for a fetch. The device's own work added 0.8 s.
IP bytes in both directions are 3.4 to 3.6 kB when nothing has changed, of which under 0.5 kB are the stream. The rest is handshakes, padding, repair, pings and the TCP probe.
With one to three changed repositories, they are 3.7 to 6.2 kB.

## The fixed cost, again

A capture of an unchanged sync of 1,000 repositories at 600 ms had 3,170 to 3,243 IP bytes. The gains below are the sizes of the packets that each change removes.

| Change | Bytes |
|---|---|
| With UDP remembered, TCP is dialled only after twice the last handshake's time | 224 |
| Both sides time their first ping by the remembered round trip, and not at 250 ms | About 480, with the answers |
| Both together, measured | 2,507 remain |
| A flight with a summary is not padded, since its downloads start in the second round trip anyway | 635, measured: 1,872 remain |

Without padding, an answer above about 2.2 kB waits one round trip for address validation. By packet sizes that is 45 changed repositories of 1,000, against 75 before.
Repair symbols are the largest remaining cost, 1.6 kB of a fetch from three repositories. They stay, because each saves a round trip at a loss.

The same sync took 1.9 CPU seconds on a loaded machine. Two costs grew with the square of the repository count.

| Cause | Share of the profile | Fix |
|---|---|---|
| Each of 6,005 reads of a repository's settings read and compared the 472 kB registry | About a third | The file is read again only if its metadata changed, or was too recent to prove anything |
| Each worker pass woke two waiters that examine every repository under the workers' lock | A few percent, and most of 37,000 `futex` calls are suspected | They are woken when a thread finds the queue empty |

**Wrong turn.** The first fix distrusted metadata for 3 s, for FAT. The 500-repository shape syncs right after it changes the settings, and stayed at 1.41 round trips.
Timestamps with a fraction of a second are now trusted after 50 ms.

What remains is linear: each repository's state is loaded before the first packet, and its wants are computed after the answer.

### A third round trip for the downloads

`unchanged-repositories.toml` had its worst samples where a download exceeded the 11 packets that an unmeasured shared link gets. The first answer could have measured the link,
but [split tails](../docs/specification/transport.md#udp-sending-rules) had made its packets smaller than the 500 bytes that counted as a pair. Pairs now count from 300 bytes.
Seed 27 on idle cores, simulated devices, one run each: floors at the median, p90 and worst, and the share within 1.5.

| Smallest pair | 22 kbit/s | Four devices on 128 kbit/s |
|---|---|---|
| 500 bytes | 1.29, 1.45, 1.60, 96% | 1.32, 1.66, 1.79, 73% |
| 300 bytes | 1.29, 1.45, 1.55, 95% | 1.30, 1.52, 1.70, 86% |

It costs one of the sweep's 1,790 narrow links the goal: one device at 2 kbit/s now takes 2.24 floors.
