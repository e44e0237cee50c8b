# Where the time goes: a bucket, a mirror and faults

## The questions for many machines

A relay with a bucket and a mirror has only met faults with 56 devices and a twelfth of the history.
At full size, does every device converge after the relay is killed, its machine is replaced, the bucket stops, a tenth of the hosts is cut off and some lose power? What does the slowest 1% wait during each?
And before the faults, how do the times compare with [the first](where-the-time-goes.md) and [the second run](where-the-time-goes-second-run.md)?

One run answers that on the earlier runs' hosts, early enough to fix what it finds. A second has the final code, and gives camps and ships a core per device.

## The third run

Commit `6283c9bc`, on 230 hosts of 2 cores, with the seed and the media of the earlier runs, for 1,140 s. The relay and the mirror had 8 cores and a memory budget of 8 GiB, which is half of the workload's by mistake.
Every device has both as remotes. It cost 390 core-hours.

**It converged:** 104,861 histories were compared, with no violation. One host was removed before time 0 because its setup was three times as slow, and 16 were stopped before their verification ended, to save cost.
What a relay had acknowledged to those, and what the 5 hosts that lost power had committed, was checked on the others: 9,757 saves.

**Its times are worse than the second run's, and invalid.** The median host lost 9.5% of its time to other tenants, against 1.7%, and the relay and the mirror each lost 1 to 4 of their 8 cores throughout. 46% of first windows met the goal, against 55%.

| Link class | First windows | Work time, s: p50 | p99 | Floors: p50 | p99 | Within the goal | Waiting for a core |
|---|---|---|---|---|---|---|---|
| `office` | 974 | 0.30 | 2.6 | 2.7 | 20 | 41% | 16% |
| `office_archive` | 199 | 0.35 | 1.8 | 3.6 | 14 | 27% | 23% |
| `airport_wifi` | 1,364 | 1.3 | 7.1 | 1.3 | 3.2 | 79% | 4% |
| `cellular` | 393 | 1.9 | 15 | 1.0 | 2.6 | 92% | 2% |
| `starlink_camp` | 1,372 | 1.1 | 6.1 | 5.2 | 30 | 1% | 48% |
| `vsat_ship` | 1,160 | 7.1 | 21 | 1.6 | 3.9 | 38% | 58% |
| `iridium_hut` | 391 | 9.8 | 51 | 1.0 | 2.0 | 96% | 0% |

The mirror is a second cause. A daemon with two relays [gets no updates](streams-and-updates.md), and answers each change with an exchange on each relay: each served 846,000 in the first 400 s.
On one machine, with about 80 daemons and two seeds, the mirror raised the daemons' CPU time by 12% and 14%, and the offices' median from 1.56 and 1.66 floors to 1.72 and 1.96.

| Fault | Syncs in progress | Unfinished | Floors: p50 | p99 | Media floors: p50 | Media unfinished |
|---|---|---|---|---|---|---|
| None | 9,023 | 0 | 1.9 | 19 | 1.3 | 27 |
| The relay is killed | 734 | 0 | 2.0 | 18 | 1.4 | 27 |
| 5 hosts lose power | 407 | 0 | 1.6 | 15 | 1.4 | 29 |
| The bucket stops | 1,187 | 1 | 1.8 | 22 | 1.3 | 33 |
| 23 hosts are cut off for 50 s | 1,420 | 1 | 2.4 | 288 | 1.4 | 35 |
| The relay's machine is gone | 957 | 1 | 2.0 | 12 | 1.6 | 39 |
| An empty relay rebuilds, for 266 s | 3,354 | 1 | 3.1 | 38 | 1.8 | 73 |

The unfinished sync is the same one in four rows.

### What it found

| Finding | Evidence |
|---|---|
| With a mirror, thin links upload media more than once | Ships sent 1.4 times the second run's bytes per saved byte. 26 media samples of ships and huts from before the faults never finished, against 5. |
| Once one relay takes all uploads, fast links wait behind thin ones | Offices' media took 10 floors at the median, against 1.7 |
| A ship's push can wait for a relay that is rebuilding, although the mirror answers | Two pushes took 97 and 157 s |
| The rebuilding relay ends connections with protocol errors | 128 in 175 s |
