# files10-5: correcting a form that was filled beside another's deletion gives a conflict

**Found by** the independent tester of the changes 5cd08cd5 to c030d827.

**How it showed** One commit deletes May's tally form and fills June's existing file, which had only a header. Bob reads June's and moves its count to the next row. He gets a conflict and a `stale_save` notice.

**Cause** `add_renames_over_files` takes the update for a rename of `may.csv` over `june.csv`. It extends saves9-3 to existing files.

**Open.** Treating such a save as an edit with a notice dropped a colleague's row in [saves12-1](saves12-1.md), which has the same bytes. It is a conflict, as on 0.4.0.

**Test** `crates/gannet-cli/tests/regressions/saves/correcting_filled_form_after_deletion_makes_conflict.py`
