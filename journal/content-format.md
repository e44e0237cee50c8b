# Content format

## Problem

Blocks must be verifiable without a key, deduplicate within a repository, cost little more than the disk
on two cores, and survive a key rotation: after a member is removed, appending to a 2 GB file must not
upload 2 GB over a satellite link.

## Encryption

| Option | Cost per GB, from the library rates | Across an epoch |
|---|---|---|
| AES-256-GCM-SIV under the epoch key (the starting design) | 0.43 s to seal, and as much to open | A manifest needs an epoch per child, and a reader every such key |
| Convergent key per block, keyed by a secret that never rotates | 0.23 s to seal, 0.07 s to open | Free, but a removed member can test guesses at new content for ever |
| **Key per block, keyed by the epoch, stored in the parent** | 0.23 s to seal (BLAKE3, then AES-GCM), 0.07 s to open | A new manifest points at old blocks with their old keys |

Only the third was built; the other rows are computed, not measured. It costs 32 bytes of key in each
operation and 64 bytes per child in a manifest, 0.02% of the content. Measured, AES-GCM is 3% of a large
commit's CPU samples and 3% of a checkout's.

One trap: the key must be a hash of the compressed bytes, not of the chunk. Two zstd releases can compress
one chunk differently, which would seal two messages under one key and nonce.

## Reuse across an epoch

The chunker's seed is in each manifest and passes from a file's version to the next, so boundaries stay put
when the epoch changes. Each child's plaintext digest is there too, so a commit finds the old blocks without
old epoch keys. Renames and copies use a table from (size, digest) to root in the working directory's state.
A file that is renamed *and* edited in one commit, after a rotation, is uploaded whole.

The file digest is a plain BLAKE3 hash, at the price of a third hash pass (0.16 s per GB). A hash of chunk
hashes would be free, but depends on the seed: equal files from two epochs would be a conflict.

| Change to a 1 GB file or a 500 MB directory | Sent |
|---|---|
| 1,000 bytes inserted, at three offsets | 236, 296 and 357 kB |
| Directory of 500 files renamed | 55 kB of operations, no block |

## Chunking

The `fastcdc` crate's seeded mode XORs one 64-bit value into a public table. The whole table is drawn from
BLAKE3 instead, through the crate's `cut_gear`. Manifests end at content-defined points too; with a fixed
fan-out, an insertion would rewrite every later manifest, about 2 MB per 6 GB.

## Pipeline

Two windows of 8 MiB: the caller reads and cuts one while the pool hashes, compresses and seals the other.
Files up to 1 MiB at first used the same path. A rayon thread that waits for its own tasks starts other
files meanwhile, each with its own buffers, so memory grew with the core count (187 MB for a source tree on
32 cores). They now run on one thread each.

Each thread also keeps an allocator arena. On 32 cores, the first sync of 38,000 files and one of 2 GB peaked at 264 MB, and with
8 threads at 160 MB in the same time. The limit was first set on rayon's global pool in the command line's `main`. That left
library users without it, and started 8 threads for every command. The library now has its own pool, which starts on first use.

User time of a large commit is about 1.5 s per GB: BLAKE3 and FastCDC about a third each, and the failed
attempt to compress random data a tenth. Sampling before compressing would save that tenth and miss chunks
that compress only in part; it was not built.
