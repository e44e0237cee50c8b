# content8-1: A rename or edit of a file with a damaged block loses its unpushed versions

**Found by** the independent tester of the fixes of [input6-2](input6-2.md) and [input6-3](input6-3.md), which caused it. No release has it.

**How it showed.** A block of an unpushed version was damaged, and its intact working file was renamed or appended to. The version was then `lost` on every replica.

**Cause.** The commit's new reads dropped the block, and it wrote another root. No record named the old root any more, so nothing rebuilt it from the file.

**Fix.** After such a read, the commit drops every damaged block of that version and rebuilds them from the file. A rename or copy then reuses the root.
That alone failed for an insertion, which moves the chunks. So the commit then encrypts the file under each epoch key, and stores only the blocks with the missing ids.

The variant `--insert` still lost the version in 2 of 30 runs. Blocks are sealed in parallel, so the middle of the pack is sometimes the file's first chunk. In 88 traced runs, those were exactly the 2 that failed.
The insertion lengthens that chunk, so the chunker never gives its old bytes. A file of one block always failed for the same reason.
The commit now also tries each missing chunk at the shift of the nearest unchanged chunk or end of the file on either side, and at the nearest chunk boundaries. A block is stored only if it has the missing id. `--insert` then failed in 0 of 200 runs.

A chunk cannot be rebuilt if the edit changed its own bytes. Neither can the only block of a small file that grew at both ends. `status` reports such a version as `lost`.

Cost: one index query for each edited file. After damage, the commit reads the version again, and the file once, and up to once more for each epoch. It was not measured.

**Tests.** `crates/gannet-cli/tests/regressions/custody/rename_of_damaged_version_loses_it.py`, whose variants `--insert-all` and `--insert-small` always failed before; `edited_file_rebuilds_each_chunk_that_the_edit_does_not_touch` in gannet-content.
