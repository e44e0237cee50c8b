# bucket13-4: an older block index hid what was sealed since

**Symptom.** After only `blocks.sqlite` was put back from an older copy, a relay with a bucket served none of the content that it had sealed since, and a purge left that content in the bucket.

**Cause.** A start compared `bucket.state` with the catalog, and nothing with the index.

**Fix.** After each round of sealing, the index records the catalog's generation, and then `bucket.state` records that value. An index with a lower one starts a rebuild.
The record follows the round's last transaction: a copy from between its transactions has the new packs without blocks, which count as garbage outside a rebuild.
The start also reads the spool again, since sealing has emptied and reused its files, and the old rows name other bytes.

**Test.** `older_block_index_serves_and_purges_what_was_stored_since`.
