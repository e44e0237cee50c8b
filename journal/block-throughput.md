# Block throughput

## Problem

The first version fetched a 2 GB file into the store in 5.7 s and into a directory in 14.3 s, on two
cores of a loaded machine. That is no faster than the peers. The expected costs were hashing,
decryption and the copies between buffers. A profile put those at about 15% together, and 60% in the
kernel's allocation of page cache pages. On this virtual machine, the first touch of a free page also
faults in the host.

## Options

A C loop that writes 2.1 GB and syncs, two runs each:

| Write path | Wall s | Kernel CPU s |
|---|---|---|
| Buffered, with early writeback (the first version) | 8.0, 6.8 | 7.8, 6.5 |
| The same, dropping written pages behind | 0.84, 1.02 | 0.81, 0.81 |
| `RWF_DONTCACHE` | 0.82, 0.68 | 0.72, 0.53 |
| `O_DIRECT`, 8 MiB writes | 1.30, 1.25 | 0.18, 0.15 |

Reading it back took 0.44 s with pages dropped behind, 1.1 s plainly and 1.6 s with `RWF_DONTCACHE`.

## Decision

Drop pages behind the stream (`filesystem::release_cache_behind`), in pack writes, pack reads and the
checkout of a large file. `RWF_DONTCACHE` needs a recent kernel. `O_DIRECT` uses the least CPU, but
needs aligned records and was slower. By itself, the change took the 2 GB fetch from 5.7 to 2.4–2.9 s
into the store, and from 14.3 to 4.7 s into a directory. Expect much less on hardware where a fresh
page is cheap; there the gain is that a large file no longer evicts the index and the history.

Its cost: a large file that was just committed or uploaded is served from disk. Blocks below 128 KiB
stay cached, because a checkout reads small files in path order and they arrive in size order.

## Decrypting during the download

On two cores, 3 GB take 4.3 s and 4.8 CPU s to fetch, and then 2.4 s and 4.7 CPU s to check out. Overlapping them promised about 4.7 s.
The commit "Decrypt the largest file while its blocks arrive" decrypts into an `O_TMPFILE` as blocks become durable. The checkout links that
file into the staging directory, so the journal and crash recovery are unchanged.

By itself it gained nothing. The first guess was the disk, but tmpfs gave the same result: the scheduler puts each manifest at the front
of its queue, so a file arrives from its end. "Request a file's manifests in order" changes that. Alternating clones of one 3 GB file,
at load averages of 20 to 35 and on a shared disk:

| Receiver | In sequence, s | Overlapped, s |
|---|---|---|
| Disk, 2 cores, manifests in reverse | 7.0, 6.9, 7.6 | 8.0, 7.9, 7.4 |
| tmpfs, 4 cores, manifests in reverse | 6.4, 6.4, 6.6 | 6.9, 7.0, 6.3 |
| tmpfs, 4 cores, in order | 7.6, 5.8, 5.9 | 3.8, 3.8, 3.9 |
| Disk, 2 cores, in order, nine runs | median 7.4 (7.2 to 8.7) | median 7.7 (5.9 to 12.8) |

In the last two rows the overlapped build also had 16 MiB of unwritten blocks, against 32. The disk takes 0.96 to 1.2 GB/s from `dd oflag=direct`,
and every byte is written twice, so it allows 5.2 to 6.3 s. There the overlap left the median unchanged and made the worst runs slower;
the cause of those was not found. Both commits are reverted. They are worth measuring again on a disk above 2 GB/s.

## What is left

- A large file is decrypted after its last block arrives, so the two phases add up.
- With 100,000 small files, SQLite takes about a third of the receiver's CPU. Four tables are keyed by
  hash, so each commit rewrites about one page per block in each.
- Each block is copied twice more than necessary on each side, which is about 4% of the receiver's CPU.
