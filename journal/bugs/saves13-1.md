# saves13-1: stale saves after many received renames dropped rows

- **Found by** the [checks of 0.5.0](../checks-of-0.5.0.md), after the fix of [saves12-1](saves12-1.md). Release 0.4.0 did not have it.
- **How it showed.** A colleague renamed and edited 15 tables of about one size. Stale saves over them dropped 11 of the 15 new rows, with no notice.
- **Cause.** A save was compared only with the removed files nearest in name or size. Raising their number from one to ten had only moved the limit.
- **Fix.** The candidates are chosen by content: the 64 least hashes of each removed file's lines, computed at the first such save and once per commit. Beyond 4,096 files or 256 MiB, the save gets a notice.
  Release 0.4.0 sampled rows in each checkout, which took up to 23% of a catch-up.
- **Three further causes,** from `rename_load.py`. A second edited rename of an unread file forgot the first one's removed files. A candidate's own earlier versions were not compared. And a removed file whose last update was unread was no candidate.
- **Test.** `crates/gannet-cli/tests/regressions/saves/stale_save_after_many_received_renames_drops_read_update.py`, and `testing/load/rename_load.py`
