# content8-1: A rename or edit of a file with a damaged block loses its unpushed versions

**Found by** the independent tester of the fixes of [input6-2](input6-2.md) and [input6-3](input6-3.md), which caused it. No release has it.

**How it showed.** A block of an unpushed version was damaged, and its intact working file was renamed or appended to. The version was then `lost` on every replica.

**Cause.** The commit's new reads dropped the block, and it wrote another root. No record named the old root any more, so nothing rebuilt it from the file.

**Fix.** After such a read, the commit drops every damaged block of that version and rebuilds them from the file. A rename or copy then reuses the root.
That alone failed for an insertion, which moves the chunks. So the commit then encrypts the file under each epoch key, and stores only the blocks with the missing ids.

**Still open.** The variant `--insert` loses the version in 2 of 30 runs, against 0 of 60 before the fix of input6-2. The cause is not traced; the chunker's random seed is a suspect.
That fix stays, since the old bug corrupted every later edit while the status was `safe`.

Cost: one index query for each edited file. After damage, the commit reads the version again, and the file up to once for each epoch. It was not measured.

**Tests.** `crates/gannet-cli/tests/regressions/inputs/rename_of_damaged_version_loses_it.py`, with five variants.
