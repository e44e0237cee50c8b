# purge15-1: A purge left the blocks of an interrupted eviction in the packs

- **Found by** `gannet-check`, with seeds 15840 and 16001.
- **How it showed.** After a purge, a device that reported `safe` still had the file's encrypted blocks in a pack.
- **Cause.** An eviction committed the deletion of the rows, and then punched holes without a flush. A kill, an error or power loss left records that no row named, and an erasure visits only the packs of rows.
- **Fix.** The same commit marks those packs as sparse. The next compaction, which every purge runs, removes all their unindexed bytes durably.
  Records that an earlier release has left stay until their pack is compacted for another reason, or `verify --repair` indexes them. A relay's deletions at its quota are purge15-3.
- **Cost.** Without a release the mark stays. `verify --repair` then indexes such a pack's unnamed records only for a repository with damage, as after an erasure.
- **Test.** `purge/purge_leaves_blocks_of_interrupted_eviction.py`.
