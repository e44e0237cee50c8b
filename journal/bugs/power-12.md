# power-12: `compact` dropped the blocks of files that were not on disk

- **Found by** the independent tester of power loss.
- **How it showed.** After power loss and the loss of the relay, no copy of 40 files was left.
- **Cause.** Compaction verified the working files from the page cache.
- **Fix.** It flushes them first, and after a failure drops nothing and reports the file.
- **Test.** `crates/gannet-cli/tests/regressions/faults/compact_drops_blocks_of_unflushed_files.py`, `gannet-workdir tests::durability::compaction_keeps_the_blocks_of_a_file_that_cannot_be_flushed`
