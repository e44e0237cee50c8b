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

## A second pass

Single homes were synced over one emulated link, 15 to 31 alternating runs each, at a load average of about 20.

**The timeline**, in ms since the parent's `spawn`, for 76 repositories at a round trip of 15 ms, with a 19 kB answer:

| Loaded | Arguments parsed | History open | Handshake sent | First flight | Last data | "Synced" | Exit |
|---|---|---|---|---|---|---|---|
| 3.1 | 4.3 | 7.3 | 12.0 | 17.2–19.9 | 52.5 | 62.5 | 71.3 |

An answer above the amplification limit ends two round trips after the handshake at best, which is the whole floor. So the 12 ms before the
handshake and the 10 ms after the last data are the excess, where 1.5 floors allow 16 ms for both. The 10 ms are two fsyncs and the changed trees, at about 1 ms each.

| Change, switched off by itself in one build | Gain |
|---|---|
| Load half of the states on the second core | 2.5 to 3.0 ms to "synced" with 76 repositories; none with 7 |
| Open the block store after the states and the trees | 2.1 ms; none with 7 |
| Open a tree when its operations are submitted, not when they are durable | 1.8 to 2.2 ms |
| All three | 2.0 to 2.7 ms, since they compete for the same two cores |
| Close the trees in parallel | Exit after 72 ms instead of 87 when five indexes checkpoint; nothing otherwise |
| No wait for a local TCP connection ([transport](transport.md)), measured as `GANNET_TRANSPORT=udp` | 2.9 ms with 8 repositories |

The command also opened every repository's tree to look for conflicts once any had changed; `--json`, and so the benchmark, never did.
The generator's homes now have a block store, as any device that has synced before does.

| Median over the floor, with the transport's and the relay's changes of the same time | Before, four runs | After, three runs |
|---|---|---|
| `office` | 1.22, 1.27, 1.25, 1.18 | 1.15, 1.34, 1.19 |
| `background` | 1.39, 1.45, 1.39, 1.38 | 1.30, 1.37, 1.32 |
| `desk` | 1.80, 2.18, 1.78, 1.55 | 1.59, 1.93, 1.77 |

Only `background` differs by more than the noise. Maxima say nothing here, since simulated devices reached 3 to 10.

### Why a small sync's process became slower

Builds of four commits, on loopback with 8 repositories, in ms:

| | 359f9f1 | bf1896a | d309473 | b6bc375 |
|---|---|---|---|---|
| 755 new files: "synced", exit | 27.1, 30.0 | 27.1, 30.0 | 25.3, 33.2 | 25.1, 33.7 |
| 650 updates in five repositories | 34.4, 38.2 | 35.7, 39.7 | 29.4, 81.9 | |
| Its fsyncs and written MB | | 2, 0.5 | 22, 11.4 | |

Before d309473, the deferral lasted until a bare sync ended, so the index write was left to the next command. Since then the sync does it, after "synced".
That is kept, since `status` would otherwise pay. [Smaller pages](tree-index.md#an-external-sort-and-smaller-pages) make it cheaper: on
newly built indexes the second row took 45 ms and 1.8 MB, partly because no log reached the length for a checkpoint.

### Wrong guesses

- **The descriptor table.** Linux can wait for an RCU grace period when a threaded process passes 64 descriptors. A small sync peaks at 57, and the
  `open` calls that returned 64 and 128 in a catch-up took under 0.01 ms.
- **Opening the history store beside the handshake**: 57.2 ms against 57.5, and 63.0 against 61.6.
- **Starting the writer thread and the pool during the first round trip**: 58.9 ms against 58.7.
- **clap's deferred subcommands**: 35 fewer page faults and no measurable time.
- **Allocators**: 67.6 ms with mimalloc against 66.7, and 122 ms with glibc on transparent huge pages.
