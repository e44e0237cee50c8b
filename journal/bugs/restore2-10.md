# The save of a table with a very wide row exhausted the memory

**Found by** the independent tester of the fixes of stale saves.

**Symptom.** A row of 10 million cells aborted `sync` under a limit of 1.5 GB.

**Cause.** The comparison by column allocated each cell, with no bound on their number.

**Fix.** A text with a line of over 16,384 cells is compared by lines only.

**Test.** `merge/save_of_wide_table_exhausts_memory.py`.
