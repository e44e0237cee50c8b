# The baseline

The baseline is commit `e62f9c8`: the first with the demo, the process tests, `smoke.toml`, the README and the threat model. (Several pages of
`docs/` followed later, with no change to the code.) It already has the append log and the Noise transport, so the first designs of those
are compared in `storage-layout.md` and `transport.md` instead.

```sh
cargo build --release -p gannet -p gannet-bench
target/release/gannet-bench shapes --directory DIR --only catch-up,reconnect,capacity,bulk --repeats 1
```

Each commit ran its own `gannet-bench`, alternately, three times, on an otherwise idle 32-core virtual machine with 2 cores per side.
The host took the processors away for 72 s during the baseline's third run.

| | Baseline | `e56634e` |
|---|---|---|
| Catch-up of 300,000 operations, s | 1.47, 1.23, 2.00 | 0.79, 0.80, 1.03 |
| Its RSS, MB | 92, 90, 110 | 68, 71, 71 |
| Small reconnect of 8 repositories, round trips of 600 ms, TCP proxy | 2.04, 2.05, 2.10 | 2.04, 2.05, 2.05 |
| The same, per-packet link | 3.12, 3.14, 3.26 | 2.14, 2.14, 2.16 |
| 4 GB into the store, MB/s | 312, 848, 526 | 759, 770, 587 |
| 4 GB into a directory, MB/s | 235, 563, 280 | 317, 361, 397 |

The catch-up gained from not hashing segments twice (`tree-index.md`), and the reconnect from sending `Open` in its own frame
(`transport.md`). The bulk figures are within the baseline's range. `docs/performance.md` has the comparison with the final code.

## Relay CPU per sync

One sync at a time costs the relay 0.9 ms unchanged and 2.7 ms with changes, against targets of 1 and 2. `perf record` on the relay
during `shapes --only capacity`: 53% is kernel time, and 29% is in the scheduler alone (`finish_task_switch` and its locks), because each
session step moves to a blocking thread and back, and each write to the store's thread. X25519 is 6%, the allocator 4%, and no other symbol
reaches 2%. Running steps on the reactor would remove most of the switches, but a cold read would then stall every connection's packets, which
is the storm's case. With 32 clients at once the threads stay awake, and the same code does over 2,000 unchanged syncs per CPU-second. It was left as it is.
