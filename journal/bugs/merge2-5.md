# merge2-5: ordinary CSV edits counted as a moved column

**Found by** the independent tester of the merge fixes.

**Symptom.** Changing `2,0` to `0,2` in three of five records blocked a concurrent append.

**Cause.** The check ignored the records that kept their values.

**Fix.** Under an unchanged header, an unchanged record that the move would have changed disproves it. Possible title lines do not count. If every filled record changes, Gannet still asks.

**Tests.** `crates/gannet-cli/tests/regressions/merge/ordinary_csv_edits_count_as_moved_column.py`, `crates/gannet-merge/tests/merge/ambiguities.rs`.
