# Committing eight small compressed files took 2 to 3 GB

**Found by** the independent tester of inputs.

**Symptom.** Eight edited `.csv.gz` files of 418 kB took 3.1 GB. Under a memory limit every sync aborted.

**Cause.** Files were examined in parallel by their compressed size, and each comparison with earlier bases held the decompressed content and three lists of 48-byte records.

**Fix.** Files that have earlier bases are examined one at a time, and a record takes 8 bytes. A lock around the comparison could deadlock, since reading a base uses the same thread pool.

**Cost.** The first edits of many just-updated files use one core.

**Test.** `files/small_compressed_saves_exhaust_memory.py`.
