# undo-2: Editing a `.gannetignore` whose removal is postponed gives a conflict

- **Found by** the seventh independent tester of working files, as a lead.
- **How it showed.** Every device lists a conflict between the edit and the deletion. Nothing is lost or published.
- **Cause.** The fix of [files5-1](files5-1.md) keeps the file, so its edit is based on the version before the deletion.
- **Why it stayed open in 0.4.0.** The edit is concurrent with the deletion, and to supersede that would revert a colleague's change with no question. Undoing the fix would publish private files, which is worse than a conflict.
- **Fix.** An edit of an ignore file whose deletion this device has received is committed as a new file. The user was shown the deletion as the reason why the file is not updated.
- **Test.** `crates/gannet-cli/tests/regressions/ignore/edit_of_held_ignore_rules_conflicts.py`
