# The fleet on real machines

**Rehearsal, five machines.** Everything converged, but wire bytes were 1.7 to 2.2 times the floor: with a relay and its mirror as remotes, a device
downloaded the same operations from both over its thin link. No single-machine workload has two relays. Taking turns (`failover.md`) brought it to 0.89 to 1.08.

**First full run, 165 machines: invalid.** The two runs with faults reported differing histories. Hosts agree on a time by which all have pushed, 30 s after the
end by default, and all 130 hosts warned that they passed it, by 11 to 117 s. So some devices did their last sync before others had pushed, which is outside P4. To rule out a product fault,
each of the same 20,000 homes synced once more: no operation was sent, and every repository had one digest and one export. The run was then repeated with the same seed and
`--push-seconds 240`. The author of the promise check reviewed that change: each device still gets one push and one sync. No host warned, and there was no violation.

**Mirror lag was first read wrongly.** The histogram at the end had a quarter of its samples above 1 s. It included first contact for 4,000 repositories and the verification phase's burst.
The difference between two readings, at the start and the end of the storm, has p99 under 32 ms.

**One host of the repeated no-fault run was lost** by the provider, so its records could not be merged. `docs/performance.md` uses the first run for that column, in which no host was late.

**Power loss.** `gannet-check load` on four machines, with 20 power cuts each at random times, dropping unsynced writes: no violation in 42,501 commands.

**Scale-out.** Repositories are placed by weight, yet the relay with the busiest repository saturates first, since each sync of it serves more operations. Rounds differ by 40% on one relay,
so the ratio from 1 to 4 relays is 3.2, 5.4 or 4.0 by round.

**Repeated at `b6610d9`,** after the changes to the session, the transport and the relay's commits: all three storms, the scale-out and 88 power cuts, with no violation, no late host
and no lost host. The ratio from 1 to 4 relays was 4.0, 3.9 and 4.4. Relay RSS rose from 440 to about 570 MB. One mirror recorded 10,000 more lag samples than the other, nearly all between
128 and 512 ms, which sets its p99. The probable cause is a reconnect of that mirror's connection, whose log was not kept. A new connection compares every
repository at once, and each comparison counted as a sample: with 4,000 repositories and no traffic, one restart of the other relay added 5,025 samples,
all between 128 ms and 2 s. Exchanges that move no operation are no longer counted.

## Release 0.3.0: daemons with documents

**Rehearsals** on 10 hosts (seeds 91 and 92, with faults) and on 50 had no violation. `docs/performance.md` has the 30-host runs. Their ships were slow because
a follower with two relays rarely reported `complete` (`failover.md`), which was fixed afterwards and not measured again on real hosts.

**The run on 1,000 machines gave no result.** It used `fe27278`, seed 131, 14,000 daemons on 998 hosts of one core, and 12 million operations. Starting the hosts took 12 minutes.
These faults were applied: a partition of 100 hosts, power loss on the relay, a partition between relay and mirror, power loss on 100 hosts, and the mirror's
replacement by an empty one. The relay restarted and the hosts resumed. The median host used 8% of its core, and each relay about 1.25 cores and 0.8 to 1.1 GB.
The machines were lost before the final syncs, with every `record.json` on them, so nothing is known about convergence or times. The machine budget allowed no second run.
For the next one, copy each host's samples off it as soon as the measured phase ends, and keep a budget for two runs.

## 14,000 daemons on 498 hosts

500 machines were the most available: 28 daemons per host of one core, and a relay and a mirror of 8 cores. Rehearsals with the same faults on 10 hosts (f79097c) and 50 (6c5a0e3)
had no violation. Both runs used `workloads/fleet-storm.toml` with seed 161, and the faults that `docs/performance.md` lists.

| | 0113718, `--push-seconds 100` | 145e7db, `--push-seconds 200` |
|---|---|---|
| The empty mirror: bytes received for a store of 5.4 GB, peak RSS, refused writes | 30 GB, 11.9 GB, 2,389 | 16 GB, 2.5 GB, 0 |
| Until it had every repository and block | About 8.5 minutes | About 3 |
| Hosts lost by the provider; hosts that pushed late | 1; 487 or more | 3; 1 |
| Violations | 646 on the hosts, and 591 differing documents | 175 on the hosts, and 121 differing repositories |

**The first run found a fault:** every device refilled the empty mirror (`catching-up.md`). That also made nearly all pushes late, so the comparison proves nothing. The histories of the 496
hosts that were read were identical.

**The second run is not clean either.** All 144 missing versions are of documents whose editor was on a lost host. Each of the 121 repositories has a member on host 165, and each of the 31 devices
that waited for content shares a document with it. That host has the workload's most active device, whose 933 saves after its window are the likely reason that it began to verify 210 s late, as in the first run.
It pushed 38 s after the others had begun their last sync. No further sync was run to show that those repositories converge.
The default of 240 s would barely have covered it, so a next run needs 400, or a second round with `--resume`. `merge` got empty records for the lost hosts.

## What real hosts add

f79097c, 151 daemons on 8 hosts of 4 cores, seed 143, one run each. Cells are the median and the worst work time in seconds.

| | Office | Airport | Camp | Ship | Devices' CPU s |
|---|---|---|---|---|---|
| One relay | 0.16, 0.28 | 0.80, 3.2 | 0.42, 0.69 | 4.6, 6.8 | 87 |
| A pair | 0.17, 0.32 | 0.75, 3.1 | 0.45, 0.89 | 5.0, 7.4 | 105 |
| One of the pair killed | 0.21, 1.4 | 0.91, 3.5 | 0.56, 1.6 | 4.7, 8.7 | 123 |
| The same with `GANNET_TRANSPORT=udp` (invalid timings) | 0.18, 0.45 | 0.81, 3.2 | 0.42, 1.1 | 4.9, 6.1 | 95 |

- The second relay costs a fifth more CPU time and under a tenth of the median. The tunnels add 2 to 3 ms per round trip. Four daemons on one core take twice as long as on four.
- A gateway accepts TCP by itself, even for a dead relay, so runs for the goals over UDP now set the protocol.
- An upload that is under way when its relay dies loses 10 s, as `UPLOAD_FAILOVER_TIMEOUT` predicts. A shorter timeout was not built: an outage of the device's own link would then send the files to both relays.
