# files10-1: a rename is paired with a deleted backup, so a stale save drops a correction

**Found by** the independent tester of the changes 5cd08cd5 to c030d827.

**How it showed** One commit corrects a recent row of `draft.csv`, renames it to `final.csv`, and deletes `backup.csv`, an earlier state of it. Bob had read both. His stale save of `final.csv` drops the correction, with no conflict and no notice.

**Cause** `add_rarest_records` put the draft's recent rows in its sample, so one correction lowered its ratio in `find_source` below the backup's 100%. The rows that only the draft shares with the target counted for nothing.

**Fix** That function, the partial fix of [saves9-1](saves9-1.md), was reverted, so a sample again has only the 64 lowest hashes.

**Cost** saves9-1 is open again. It covers the same steps where the samples tie and the backup's path sorts last, or where the corrected row is in the draft's sample.

**Test** `crates/gannet-cli/tests/regressions/saves/stale_save_after_rename_beside_deleted_backup_drops_update.py`
