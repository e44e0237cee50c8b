# Bugs: load generator

| Bug | Found by |
|---|---|
| A test rewrote its workload file while a host process was reading it. The empty file is a valid workload, so that host ran the defaults. | `merge` refused the two records as different workloads. |
| `merge --from` divided the whole run's wire bytes by the floor bytes of the selected samples, giving ratios above 30. | Reading the report of `catch-up.toml`. |
| Files that were never transferred counted as moved, so a shortened storm showed wire bytes at a third of the floor. | Reading the report of the relay kill. |
| **Open.** At scale 1, transport baselines are too slow: up to 27 times the floor, in both full runs. The first guess, a loss-based congestion control, was wrong, since it recurred with BBR requested and confirmed. It does not occur with 150 or 1,800 devices and a small history. Socket memory pressure behind a full page cache is an untested guess. Ratios to the floor are unaffected. | Comparing `baseline_p99_ms` with the floor. |
| A measured phase under 5 s had no utilization period, and so always reported valid timings. | A short run on a saturated machine showed 0%. |
| The default of 30 s for all hosts to push was too short for 130 one-core hosts, so the final syncs preceded some pushes and histories differed. It is now 240 s. | The first run on real machines. |

## The transport baseline saturated the emulator

At scale 1 the TCP baseline's median was up to 11.5 times the floor, and with two emulator threads an office transfer took 10 s, so
every sync "met" its target. Small runs were fine. Per-thread CPU showed the emulator's threads at 100% for the whole phase: it started
transfers at 600 Mbit/s, and those threads also run the kernel's TCP receive path, with an acknowledgement for most segments. Only
the measured phase had its late packets counted.

At 100 Mbit/s per thread the office p99 fell from 30.6 s to 0.40 s, but 18% of packets were still late. The limit is now 40 Mbit/s per
thread, and more than 5% of late packets in this phase marks the run's timings as invalid.
