# saves9-3: Correcting a new form gives a conflict if it arrived with the deletion of a similar one

**Found by** the independent tester of change 580e4489.

**How it showed** One commit deletes `may.csv` and adds `june.csv` from the same species list. Bob reads `june.csv` and moves its only count to another row. His edit becomes a conflict copy.

**Cause** `add_edited_renames` takes any new file with half of a removed file's rows for its rename. The edit then looks like a stale save of `may.csv`.

**Open.** Treating such a save as an edit with a notice dropped a colleague's row in [saves12-1](saves12-1.md), which has the same bytes. It is a conflict, as on 0.4.0.

**Test** `crates/gannet-cli/tests/regressions/saves/correcting_new_form_makes_conflict.py`
