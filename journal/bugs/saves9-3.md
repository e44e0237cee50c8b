# saves9-3: Correcting a new form gives a conflict if it arrived with the deletion of a similar one

**Found by** the independent tester of change 580e4489.

**How it showed** One commit deletes `may.csv` and adds `june.csv` from the same species list. Bob reads `june.csv` and moves its only count to another row. His edit becomes a conflict copy.

**Cause** `add_edited_renames` takes any new file with half of a removed file's rows for its rename. The edit then looks like a stale save of `may.csv`.

**Fix.** No checkout pairs files by their names or rows. Once the file has been read, such a save is an ordinary edit, with a notice. See [Unread updates](../unread-updates.md).

**Test** `crates/gannet-cli/tests/regressions/files/correcting_new_form_makes_conflict.py`
