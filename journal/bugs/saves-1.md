# A stale save that looks like a correction replaces a received row (open)

**Found by** the developer who fixed [merge-3](merge-3.md) and [files-19](files-19.md), as what those fixes leave.

**Symptom.** A received row leaves the files. A notice names it and the command that returns it, and it stays in the history.

| History | Bytes after the save |
|---|---|
| Alice opens Bob's update and corrects `B1,js,shag,7` to `A1,js,shag,7` | The base, then `A1,js,shag,7` |
| Her editor loaded the file earlier, and she appends `A1,js,shag,7` | The same |

A plain correction must need no command, so the second history loses the row unless the access time proves the update unread. No rule on content can separate them.

**Open again.** The same notice results if a program deletes the file, a commit runs, and it then writes a stale buffer. Writing the deleted update again first fixed that, but put deleted and purged rows into new files, so it was undone: see [files4-2](files4-2.md).

A deletion now leaves an [unread update](../unread-updates.md) alone, so only a read one is affected. There, a user who deletes the file and starts a new one from its earlier version makes the same calls and bytes, and must not get the rows back.

**Test.** Expected to fail: `saves/similar_row_in_stale_save_replaces_received_row.py`, `saves/stale_save_after_committed_deletion_drops_update.py` except `--deleted-by-colleague` and `--renamed`, and `saves/stale_save_of_dbase_table_drops_row.py --recreated-set`.
