# saves9-1: A stale save drops an update after similar tables are edited and renamed

**Found by** the independent tester of change 580e4489.

**How it showed** One commit corrects a cell in each of three 500-row tables that differ in three rows, and renames them. Stale saves under the new names dropped two of the three corrections, with no notice.

**Cause** A `RecordSample` has only the 64 lowest hashes, so the samples tie. `SampleIndex::find_source` pairs every new file with the last source, and the save's own rows then look like additions of the update.

**Failed attempt** Commit 5cd08cd5 added to each sample the 64 rows that the fewest sources of that checkout share (`add_rarest_records`). The script passed, but tables that differ only in the corrected rows still tied. A corrected rare row also ranked the true source below a deleted backup, so another stale save dropped a correction ([files10-1](files10-1.md)), and the ranking kept the hashes of all sources in memory ([files10-7](files10-7.md)). The change was reverted with its unit test.

**Fix.** No checkout pairs files by their rows. The save is compared with the removed file that it starts with. See [Unread updates](../unread-updates.md).

**Test** `crates/gannet-cli/tests/regressions/saves/stale_save_after_rename_of_similar_tables_drops_update.py`
