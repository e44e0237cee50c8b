# The fixed cost of a sync

## Problem

In the storm, real `office` devices took 1.45 times the link floor at the median, and simulated ones 1.04. Devices with about 60
repositories took 3.4 against 1.25. The difference is what a `gannet sync` process does before its first packet and after its last.

## Method

The workloads are reduced copies that run for 9 to 15 s on 8 cores, 2 of them the relay's, while other work used the other cores and the disk.

| Group | From | Devices (full) | Repositories | History |
|---|---|---|---|---|
| `office` | the storm | 80 (40) | 200 | 1,000,000 |
| `background` | the catch-up | 150 (15) | 100 | 500,000 |
| `desk` | `many-repositories.toml` | 150 (20) | 3,000 | 300,000 |
| `lab` | `hot-repository.toml` | 120 (40) | 200 | 600,000 |

`strace` found the calls, but misled about their timing, even with `--seccomp-bpf`: it showed 15 to 170 ms between the handshake and the
first flight. A preloaded library that only records timestamps showed 1 to 6 ms.

## Findings and changes

1. **The block store was opened before the first packet.** That is one fsync, or about 30 and 18 ms when it is created. The load generator's homes have no
   block store until their first sync, so the benchmark overstates this cost for a device that has synced before. It now opens during the first round trip.
2. **"Synced" waited for the tree and the wants of every repository**, changed or not: a SQLite open, a seal to open, up to 128
   operations to replay and a read of the registry each, on both cores while the first flight was being built. Now it waits only for the trees that
   received operations. Wants follow it, since operations go before blocks anyway, and a history that names no block needs no tree for them.
   Up to 16 trees open on one core during the first round trip.
3. **A small backlog was decrypted only after the last frame**, and again for the index write. It is now merged into the overlay as it arrives,
   and the write starts from the overlay.

Median sync time over the floor, one run each:

| | Before | 1 | 1, 2 and 3 | Simulated |
|---|---|---|---|---|
| `office` | 1.39 | 1.20 | 1.17 | 1.08 |
| `desk` | | 2.04 | 1.32 | 0.87–0.91 |

Changes 2 and 3 share their code, and were not measured apart. Three alternating runs of the first and the last build, which also differ in
the transport and the relay, as the simulated devices show:

| Median (maximum) over the floor | Before | After | Simulated, before | Simulated, after |
|---|---|---|---|---|
| `office` | 1.32–1.39 (1.56–1.71) | 1.14–1.17 (1.33–1.36) | 1.06–1.09 (1.19–1.20) | 1.04–1.07 (1.17–1.24) |
| `desk` | 1.74–1.92 (3.55–3.86) | 1.19–1.27 (2.84–2.96) | 0.84–0.85 (2.55–2.68) | 0.80–0.84 (2.41–2.53) |
| `background`, one run | 1.52 (1.84) | 1.34 (1.52) | 1.12 (1.28) | 1.11 (1.23) |
| `lab`, one run | 1.37 (2.17) | 1.28 (1.68) | 1.07 (1.24) | 1.08 (1.24) |

## What remains

- `office` is 10 ms behind a simulated device. The process sends its first packet after 6 ms, plus about 2 ms of `exec` and dynamic linking; a third of that CPU time is page faults,
  and no other item exceeds 1.1 ms. "Synced" follows the last data by 2 ms, with one fsync. The process exits 9 ms later, after writing its indexes.
- `desk` loads the state of every repository before its first flight, which takes another 6 ms, and opens changed trees only when their operations arrive.
- `lab` has one signature per operation, and is bound by its cores: per sync, 32 ms of batch verification and 39 ms in the history store's writer.
  Decompressing points is 40% of the verification. `ed25519-zebra` takes no decompressed key for a batch, so they cannot be cached.

## What did not help

- **Starting the trees and the block store 5 ms later**, to leave both cores to the first flight. It left after 6.3 ms instead of 7.0 for `office`,
  and 13.7 instead of 13.0 for `desk`.
- **Growing malloc arenas by 8 MiB** (`M_TOP_PAD`), since one `desk` sync made 993 `mprotect` calls. The median was 45 ms against 44.
