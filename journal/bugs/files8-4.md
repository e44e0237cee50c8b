# files8-4: Filling in a new form in next year's directory gives a false conflict

- **Found by** the eighth independent tester of working files.
- **How it showed.** One commit deleted survey/2027 and created survey/2028 with files of the same names. An edit that restored most of last year's rows became a conflict. A regression of [files7-3](files7-3.md).
- **Cause.** `MatchKey::AroundDirectory` pairs a deleted and an added file by their paths, so the old file becomes an earlier base.
- **Why it stayed open in 0.4.0.** Two histories give the same bytes: the one above, and a rename of the directory with edits of both files, followed by a stale save. Without that key, and with only the fix of [files8-5](files8-5.md), no file of the second history is paired, and the stale save drops the colleague's edits with no notice. A visible conflict is the better outcome, so the key stays. Committing the deletion first avoids the conflict. See also [files5-5](files5-5.md).
- **Open.** Treating such a save as an edit with a notice dropped a colleague's row in [saves12-1](saves12-1.md), which has the same bytes. It is a conflict, as on 0.4.0.
- **Test.** `crates/gannet-cli/tests/regressions/merge/edit_in_new_season_directory_conflicts.py`
