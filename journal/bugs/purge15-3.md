# purge15-3: A purge left the blocks of an interrupted deletion at a relay's quota

- **Found by** a review of the fix of [purge15-1](purge15-1.md).
- **How it showed.** A relay was killed, or got an I/O error, while it deleted an unfinished upload at its start. After a purge of that file, the spool still had its encrypted blocks.
- **Cause.** The deletion committed the removal of the rows, and then punched holes without a flush or a record of the ranges.
- **Fix.** The same commit lists the ranges in `released_records`, as an erasure and sealing do. They stay listed until their holes are durable.
- **Test.** `purge/purge_leaves_blocks_of_interrupted_quota_deletion.py`.
