# Faults in a run on many hosts

**Problem.** Faults of a real fleet come from outside, so its hosts do not know of them. A host that lost power took its record along, and the comparison then left out every document repository of its devices.
One violation's text had been lost with its terminal.

**Decision.** A host appends its saves and their acknowledgements to `progress.jsonl`, and `merge` judges by that and by named intervals (`docs/fleet-benchmark.md`).

| Question | Choice | Rejected |
|---|---|---|
| What must outlast a power cut? | For a resumed host, every commit that had returned. For a lost one, what a relay had acknowledged. | A periodic copy of the record: it cannot tell an interrupted save from a lost one. |
| A file that was half written at the cut | The entry before a save is flushed, and a resumed host repeats that save. | Saving by rename, which changes the workload. |
| How does `merge` know that operations arrived? | The hosts of a repository's first 32 members list the ends of its logs. | All hosts, which is quadratic in the largest repositories. |
| A stale sync after the relay lost its machine | It is a violation, unless `merge --rollback` names its time. | Telling the hosts in advance: the times are known only afterwards. |

## Rehearsal

`scripts/rehearse-fleet-faults.sh`: 5 hosts in network namespaces, each on its own ext4 image, a relay with SeaweedFS, and a mirror, for 130 s. The machine was overloaded, so the timings are invalid.

| Seed | Histories compared | Saves of the two cut hosts: checked; needed by no verified device | Violations, with no `--rollback` |
|---|---|---|---|
| 3501 | 191 | 302; 22 | 0 |
| 4102 | 214 | 313; 26 | 0 |

Neither cut met a save, so repeating one was run with entries that were added to the file. So was a lost operation, which `merge` reported.

- The first attempt failed in the script: each machine's mount namespace kept the shut-down file system mounted.
- **With a relay and a mirror, time shares can exceed 100%.** Offices showed 308% for `loss`. Work times do not use them. An outage counts as `loss` only when it ends, which moved time from before the window into it. The generator now takes that out.
- A relay uploaded a prepared history of 950 MB in 18 s, with 6 CPU s: one shard after another. An empty one restored it in 6 s on 8 cores. That is 6 and 2 minutes at full size.
