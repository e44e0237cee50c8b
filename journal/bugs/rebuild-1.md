# A build with another zstd could not supply a compacted file

- **How it showed.** Release 0.4.0, linked to zstd 1.5.4, compacted four files. After the relay was wiped, the same release with zstd 1.6.0 sent two of them. The other two stayed "not held" for good, with the advice to free disk space.
  A first attempt with one CSV file of random numbers showed nothing, since both encoders gave the same bytes for it.
- **Cause.** A block is rebuilt by compressing its chunk again. Nothing pinned the encoder, and a mismatch counted as damage only if a block that compaction keeps was gone.
- **Fix.** `zstd-sys` is pinned exactly, a build against the system's library is refused, and a vector pins the output. For blocks that another encoder has already written, a file with the right digest that does not give its blocks is committed again, as after a restore of the home. `status` does not call the replaced version lost while its content is current, and `verify` still names it.
- **Not chosen.** Keeping compressed blocks in a compaction needs no pin, but keeps a quarter of every text file. A later change of the encoder costs each custodian one commit, and only if a relay has lost the file.
- **Tests.** `crates/gannet-cli/tests/regressions/upgrades/other_zstd_cannot_rebuild_compacted_file.py`, `compressible_content_has_the_same_root`
