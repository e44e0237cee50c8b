# The relay's memory during sealing and catch-up

[The final timings](final-timings.md) showed two RSS regressions of a relay without a bucket. The first is fixed, and the second is a cache.
All figures are of `--release` builds on a loaded 32-core virtual machine, so there is no wall time.

## Sealing: 270 to 350 MB after an upload

Each of four sealer threads read all blocks of its pack, 64 MiB on average, before it wrote the first. That is 268 MB of live blocks.
They were separate allocations, which the allocator kept after the round. The guess of one large growing buffer was wrong: `PackBuilder` copies nothing.
`tests/memory.rs` of `gannet-sealer` counts the heap: sealing a pack of 16.8 MB grew it by 16.9 MB, and now by less than the test's bound of 4.2 MB.

On a volume, each data block now goes to the upload file as it is read. Previews, manifests and deltas end the pack, so they stay in memory until then.
The pack's bytes, its committed name and the order of flushes are unchanged. The temporary name in `sealed/uncommitted` no longer has the trailer's length, which is unknown when the file is created.

One device pushed random files, the relay sealed them and idled for 3 s, and a second device cloned them and compared their hashes. These are ranges of three runs.

| Relay | 0.4.0 | Before | Streaming |
|---|---|---|---|
| 150 files of 2.7 MB: idle RSS, MB | 46–65 | 330–348 | 62–80 |
| Peak RSS with the clone, MB | 62–76 | 353–419 | 75–93 |
| CPU s with the clone | 1.25–1.66 | 2.21–2.44 | 2.04–2.13 |
| One file of 1 GB: idle RSS, MB | 56–67 | 272–347 | 72–84 |
| Peak RSS with the clone, MB | 66–77 | 347–359 | 81–95 |
| CPU s with the clone | 2.94–3.26 | 5.05–5.08 | 4.33–4.70 |

One run of `scripts/measure-interfaces.py --seed 7 --only photographs large_file` gave 60 and 87 MB.
The CPU time stays above 0.4.0's, since sealing reads, verifies and writes the content again.

| Option | Result |
|---|---|
| Streaming to the file | Chosen |
| One exactly sized buffer per pack | Not built. The allocator would unmap it, but the peak would stay at four packs, with one more copy of each block. |
| `malloc_trim` after a round | Not built. It keeps the peak, and locks the arenas of a serving relay. |

A pack for a bucket is still built in memory, since its request may be repeated. A rewrite still reads its source packs whole. Neither was measured.

Of 60 process tests of buckets, volumes, backups and purges, `returning_device_delivers_each_version_in_one_sync_without_the_purged_base` failed once, at a load average near 80.
The admin's status had the further problem `carried_not_held`, for 5 blocks. That case stores 40 KB, which is not due for sealing. The cause is unknown: it passed 38 repeats with this change, and 32 without.

## Catch-up of 300,000 operations: 86 MB for 27

Under `heaptrack`, the relay's heap in `gannet-bench shapes --only catch-up` peaks at 61 MB. Of that, 51 MB are the [cache of decoded segments](relay-cpu.md#segments-in-memory):
26 MB of cloned vectors from `SegmentCache::insert_segments`, and 24 MB of record buffers from `read_records`. The memory budget bounds it, and defaults to half of the machine's memory.

| Median (range) of `--repeats 3`, on one relay process | RSS, MB | Relay CPU s |
|---|---|---|
| 0.4.0 | 34 (27–38) | 0.100 (0.099–0.102) |
| Default budget | 91 (88–94) | 0.084 (0.077–0.146) |
| `--memory-budget` of 16 MB | 42 (38–43) | 0.140 (0.136–0.157) |

With `--repeats 1`, which times only the first catch-up, the CPU time was 0.23 s against 0.15. The figures fit a first catch-up that pays for filling the cache, and later ones that gain from it. The CPU time was not profiled.

Nothing was changed. Admitting a segment only at its second read would save this memory, but changes the policy that the concurrent catch-ups were measured with.
