# Bugs: storage

| Bug | Found by |
|---|---|
| A process created the store's directory and died before it synced the parent. The next one saw the directory and never synced it, so power loss took the whole store. | A fault at each call in turn: calls 0 and 1 |
| After a failed fsync of the block index, the next process's SQLite recovered that commit from the page cache and built on it. Power loss then took every later, acknowledged commit. | The same: 25 of 465 calls |
| After a pack's fsync and truncation both failed, the next writer indexed blocks that were only in the page cache. | Persistent errors from each call |
| One flipped bit in SQLite's header made the index read-only. Verification passed and repair did nothing. | Flipping each bit of the header. Random flips had missed it, and the test had not written afterwards. |
| Block repair discarded the index, with its acknowledgements, after any SQLite error, such as a timeout. | Rereading the code |
| A copy of a running relay whose index was newer than its log opened without an error, because preallocated zeros made the log long enough. The relay then claimed segments that were zeros. Recovery now checks that the indexed length follows a frame. | Review; `index_that_is_ahead_of_a_preallocated_log_is_damage` |
| A read connection that was opened before a new database got its tables reported an I/O error as "no such table", which counts as damage. | A fault at each call, 9 of 350, once the write connection was closed after creating the tables |

**The documented backup could skip the log.** With preallocation, a commit leaves the size of `history.log` unchanged, and rsync compares times in whole seconds. The promise check
pushed in the same second as one backup, and the next backup lacked that push, 3 times of 3. With `--modify-window=-1`, which the command now has, it was copied 3 times of 3.
