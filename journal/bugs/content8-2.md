# content8-2: After a false file digest, a purge and an eviction destroy the last valid copy

**Found by** the independent tester of the fix of [input6-3](input6-3.md).

**How it showed.** A writer's version stated the current digest for other blocks. `purge --keep-current` erased the valid version, and `evict` then deleted the working files.

**Cause.** A record takes any root that states its digest, unread, and both commands trusted that root.

**Fix.** The purge reads each kept version that has the digest of a released one, and is refused if its blocks are invalid.
`evict` reads the version of a working file if the history has another root with its digest, and keeps the file if it is invalid. An edit ends both refusals.

Cost: those reads, and one more pass over the history in `evict`. It was not measured.

Not fixed: a root whose blocks are not all on the device is still trusted, since a refusal would also stop honest purges and evictions on compacted devices.
`status` still says `safe` while such a version is current, and `leave` and `compact` are unchanged.

**Tests.** `crates/gannet-cli/tests/regressions/purge/purge_keeps_root_with_false_digest.py`, also with `--evict` and `--edit`.
