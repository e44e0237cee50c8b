# files10-7: a checkout parses every removed table beside one small update

**Found by** the independent tester of the changes 5cd08cd5 to c030d827.

**How it showed** Alice deletes 30 CSV files of a million rows each, which Bob had read, and appends a row to a two-line `log.csv`. Bob's sync takes 10.9 s and 295 MB of memory, against 0.28 s and 38 MB before.

**Cause** Any update with the same extension now makes each removed file a source. `list_sources` reads and parses each of them. When the figures above were measured, it also kept all their hashes, which `add_rarest_records` copied, sorted and searched.

**Fix** Reverting `add_rarest_records` for [files10-1](files10-1.md) removed the ranking, and only one table's hashes are in memory at a time. Avoiding the reads was not attempted. The fix of [saves9-7](saves9-7.md), which needs them, stays, because that bug was worse: a stale save dropped an update.

**Final fix.** No checkout reads a file that it removes. See [Unread updates](../unread-updates.md).

**Test** `crates/gannet-cli/tests/regressions/files/deletion_beside_small_update_parses_removed_tables.py`
