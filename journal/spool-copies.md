# Copies of the spool

**Problem.** A sealed pack is of one repository and costs a write. With 4,000 repositories and 85 GB a day, 50 writes per GB allow one pack per repository and day.
So content waited two days in the spool, and a lost machine took 28 to 69 GB with it, some of which devices had evicted on the relay's acknowledgement.

**Decision.** Every five minutes the new blocks of all repositories go into shared objects that only a rebuild or a damaged spool reads (`docs/object-storage.md`).
Since the spool is then safe, it waits four days, which pays for the added writes.

## Options

Only the first two and the last two were built. Where a cell has two figures, they are for equally active repositories and for Zipf's law.

| Option | Writes per GB, without history's 9 | Only on the relay | Verdict |
|---|---|---|---|
| Seal after two days | 29; 39 | 69; 28 GB | The former default |
| Seal after one day | 57; 56 | 33; 17 GB | Misses the goal, and still leaves half a day |
| Seal when bytes times age is largest | | | With equal activity it is the same schedule. |
| One object with an ordinary pack of each repository inside | About 30 more, computed | 5 minutes | Each inner pack needs a row in the catalog, and 16 changed rows cost a shard's write. Reads, the cache and purges would all have to know of shared objects. |
| Upload the spool's files as they are | 4 to 9 more, computed | 5 minutes | A rebuild would need the whole spool before any repository is complete. |
| Shared copies, with one row of the index per entry; two days | 46 by Zipf's law | 0.13 GB | |
| The same with four days | **27; 35** | **0.14; 0.13 GB** | Chosen. The spool holds 120; 42 GB. |

`measure_sealer requests DIR 0 96` and `1 96` run the real sealer for 26 days, with all lengths divided by 4,096, and count the last 16. A deletion counts as a write, although S3 bills none.

**What it costs.** Most bytes are uploaded twice, and stored twice for up to four days: at most 0.4% of 80 TB. A purge of recent content writes a copy of up to 256 MiB again, from the spool.
A rebuild reads every copy's trailer before it serves anything: 1,250 at 80 TB, and 12,500 with 2 GB of memory at 800 TB. It also needs a spool as large as the lost one.

## Rules, and why

- **An entry keeps its row until its copy is deleted,** also once the block is sealed. Otherwise a purge of a sealed file would miss the copy.
- **Only an erasure marks a row.** A block that is merely absent was lost, and is restored. The first design took every absent block for erased, and would have deleted the last copy after a spool's disk had failed.
- **A copy that the index lacks is dropped in the commit that copies its blocks again.** That is the whole recovery from a crash between the catalog's commit and the rows.
- **Copies are replaced before sealed packs are deleted.** A copy may have only a part of a file, which a rebuild could not find from the purged root.
- **The trailers stay in memory during a rebuild,** and a repository's rows are inserted when it is restored. Inserting all 12 million first would take over a minute at 800 TB, by the index's measured rate.
- The first version looked for a needed block in every copy in each round, which took 0.25 to 0.6 s. It now stops at the oldest copy that has one.

## Tests

Each request of a copy and a purge fails in turn, after which the relay continues, restarts or loses its machine. The disk fails and loses power at each call too.
With real processes, two readers clone unsealed content from a wiped relay while its authors are offline.

## Open

- Nothing is copied during a rebuild, or for a repository that is still moving from the volumes.
- A block that the spool has lost returns only at the hourly audit, unless a holder sends it first.
- If the spool damages a block and a holder refills it between two rounds, before it was copied, it waits for that repository's next block or for its pack.
