# Block size

## Problem

Larger blocks mean fewer index rows, requests and manifest entries. Smaller blocks mean that an edit
moves less. The usual third argument for small blocks, that a cut loses less, does not apply: transfer
resumes inside a block, in pieces of 4 KiB on a thin link.

## Options

One 1 GB random file, committed and cloned into the store over loopback, on tmpfs. Then eight
insertions of 1,000 bytes, each committed and synced by itself. Only `MIN_CHUNK_BYTES` and
`AVERAGE_CHUNK_BYTES` in `gannet-device/src/content/chunker.rs` differ; the maximum is 1 MiB in all.
One run each on a loaded machine, so only user CPU time is given.

| Minimum, average | Commit, CPU s | Receiver, source, CPU s | Overhead down, up | Block index | Bytes per insertion: median (worst) |
|---|---|---|---|---|---|
| 16, 64 KiB | 1.68 | 0.87, 0.64 | 0.25%, 419 kB | 0.80 MB | 203 kB (291 kB) |
| **64, 256 KiB** | 1.57 | 0.52, 0.54 | 0.13%, 108 kB | 0.29 MB | 339 kB (565 kB) |
| 256, 512 KiB | 1.27 | 0.47, 0.49 | 0.11%, 53 kB | 0.20 MB | 1,249 kB (2,009 kB) |

## Decision

256 KiB stays. At 64 KiB an insertion costs only 40% less, since the manifests above the block change
too, while the receiver needs two thirds more CPU and a relay with 80 TB needs four times the index
rows. At 512 KiB the CPU gain is about 10%, and an insertion costs almost four times as much: with the
1 MiB maximum so close, many cuts are forced and not defined by content, so boundaries take several
blocks to agree again.
