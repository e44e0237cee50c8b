# The tree index

## Problem

A catch-up of 300,000 operations must leave the tree updated within 2 s on 2 cores, and verification takes about one core of that.
A commit must cost one fsync at any history size. A row per path was the obvious layout, but an earlier measurement put 300,000 SQLite
upserts at 1.5 s, and each would also need a read, a check for a directory of the same name and an entry in a change feed.
That layout was rejected on those figures and not built.

## Design

- **Changes reduce by path in memory first.** The rules are a function of the set, so a batch collapses to a delta that merges
  into the stored state. The peers' history has about 52,000 distinct paths in 300,000 operations.
- **Tombstones make it order-independent.** An operation names a bounded subset of heads, so a change can arrive before the version that it
  supersedes. A name that matches nothing is kept. Most such names belong to a version that was superseded twice and never
  match, so above 32 they move out of the page, and the depth in each name tells when they need not be read.
- **Pages of about 50 paths, one row each**, with a checksum, because a wrong state could delete a user's file.
- **The index may lag by 128 operations**, which readers replay in memory. A commit then never writes it, so SQLite's checkpoint
  fsyncs stay out of the commit's p99.
- **A revocation that changes an indexed operation rebuilds everything**, 0.65 s for 300,000 operations. It is rare, and undoing
  changes incrementally would need a second set of rules.

## Measurements

The machine ran at a load of 60 to 90 throughout, so CPU seconds are steadier than wall times. Two runs each.
*Zipf* is the peers' shape with 40-byte contents. *Uniform* has 280-byte contents on paths drawn evenly from 3 million, so that
every batch touches every page: the worst case for this layout.

Rebuild alone (`measure rebuild`), user plus system seconds and peak RSS:

| Version | Zipf | Uniform |
|---|---|---|
| Prefix-compressed pages, decoded into a map and encoded again (commit 44d9192) | 0.79–0.81 s, 37 MB | 2.95–3.59 s, 91 MB |
| Self-contained entries copied as bytes, one descending pass, a faster hash map | 0.71–0.72 s, 34 MB | 2.31–2.54 s, 44 MB |

Descending order visits a directory after its contents, so its descendant count needs no second pass over the pages.

Whole catch-up from a relay, Zipf, each change switched by itself in one build:

| Version | Wall s | CPU s | RSS MB |
|---|---|---|---|
| First version (commit 44d9192) | 2.24–2.52 | 2.23–2.43 | 91–104 |
| One-pass merge | 1.51–1.57 | 1.98–2.06 | 87–90 |
| and only: write the index when the delta is full or the sync is done, not after each batch | 1.10–1.18 | 1.55–1.72 | 54–56 |
| and only: take hashed segments from the session instead of hashing them again | 1.35–1.37 | 1.84–1.91 | 100–107 |
| and both | 0.81–0.89 | 1.17–1.31 | 70–74 |

Uniform went from 7.7–8.2 s and 211–259 MB to 3.4–4.5 s and 136–180 MB, nearly all from the one-pass merge. It still rewrites
the whole index for every 56,000 paths; sorted runs that merge later would avoid that, and were not built.

The profile is now flat. BLAKE3 over short inputs is the largest item, at 14 to 23%.

## History of one path

`log PATH` and `--at` first decrypted the whole history: 574 ms and 410 ms at 300,000 operations, plus 241 ms to find an id prefix.
Each path now lists the positions that change it, and the tree at an operation is the current tree with only the paths
recomputed that a later or concurrent operation changes. For a path with few changes that gave 1.1 ms and 2.9 ms, and a whole-tree `diff`
against the newest operation went from 710 to 63 ms. A path that changes in most segments gains nothing. The cost to the catch-up could
not be separated from the noise: later runs took 1.04–1.54 s at a higher load.

## Small syncs

Real devices finished a small sync later than simulated ones. A trace showed the index write, with two fsyncs and a page per changed path, between
the last frame and "synced". While a sync is on the network, the tree now tolerates 16 times the backlog in memory, and the index is written afterward.
With 5 of 8 repositories receiving 150 operations on random paths (loopback, medians of 15 alternating runs), "synced" came after 31 ms instead of 64,
and the process ended after 131 ms instead of 117, because those operations are decrypted twice.

## What did not help

- **One memory budget for the unwritten deltas of all repositories** (the commit "Prefetch the trees of all arriving repositories
  within one memory budget"). The guess was that 50 repositories would arrive interleaved and thrash the eight open indexes.
  On 20 repositories it took 1.18–1.53 s against 1.30–1.39 s, and on `catch-up.toml` 2.3 s and 159 MB against 2.0 s and 147 MB. Reverted.
- **Prefix compression in pages.** It forces every entry to be decoded and encoded again on each write.
- **Two malloc arenas** (`MALLOC_ARENA_MAX=2`). On `catch-up.toml` RSS fell from 140–159 MB to 101–127 MB, but each of three pairs
  was 0.2 to 1.1 s slower. Not adopted. Fixed mmap and trim thresholds changed nothing.
