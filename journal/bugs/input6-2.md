# input6-2: A false chunk digest corrupts every later edit of a file

**Found by** the independent tester of inputs from other members.

**How it showed.** A writer's readable version stated another chunk's digest for one child. Each later edit by an honest member was stored with the wrong chunk, while the verdict was `safe`.

**Cause.** No reader checks the digests in a manifest, but `Differ` and `BlockStorer` reused data blocks and manifests by them.

**Fix.** The writer decrypts each block before it reuses it, and compares it with the new chunk or manifest. After a difference the version is stored without a delta. A check in the reader would not cover versions that are checked out already, adopted, or built from a working file.

Cost: the commit of an edit reads and decrypts the unchanged part of the previous version once. CPU time of `commit` in the dev profile, before and after: 0.23 s and 0.52 s for an append of 100 bytes to 300 MB.

For a version that is already corrupt, see [limits-1](limits-1.md).

**Tests.** `crates/gannet-cli/tests/regressions/custody/false_chunk_digest_corrupts_later_edits.py`; `block_with_a_false_digest_is_not_reused` and `manifest_with_a_false_digest_is_not_reused` in gannet-content.
