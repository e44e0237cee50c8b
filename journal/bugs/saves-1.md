# A stale save that looks like a correction replaces a received row (open)

**Found by** the developer who fixed [merge-3](merge-3.md) and [files-19](files-19.md), as what those fixes leave.

**Symptom.** A received row leaves the files. A notice names it and the command that returns it, and it stays in the history.

| History | Bytes after the save |
|---|---|
| Alice opens Bob's update and corrects `B1,js,shag,7` to `A1,js,shag,7` | The base, then `A1,js,shag,7` |
| Her editor loaded the file earlier, and she appends `A1,js,shag,7` | The same |

A plain correction must need no command, so the second history loses the row unless the access time proves the update unread. No rule on content can separate them.

**Fixed.** The same notice resulted if a program deleted the file, a commit ran, and it then wrote a stale buffer. The commit now first writes the deleted update again, and bases the save on the earlier version.
It does not if a colleague or a purge deleted the file, or if it was renamed. A file set returns whole. A crash between the two operations leaves a conflict.

**Test.** `leads/similar_row_in_stale_save_replaces_received_row.py`, an expected failure without `--recreate`. `leads/stale_save_after_committed_deletion_drops_update.py` and `files/stale_save_of_dbase_table_drops_row.py --recreated-set` pass.
