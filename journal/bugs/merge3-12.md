# merge3-12: a save of a withdrawn merge keeps a corrected record in both forms (open)

**Found by** the second independent tester of the merge fixes.

**Symptom.** The upgrade turned a merge into a conflict while an editor had it open. The save corrected the colleague's record, and `resolve --merge` had both forms.

**Cause.** The working file had returned to the user's own version, and the save only extends that.

**Fix.** None. A user who loads the own version again and appends a similar record saves the same bytes, and that record must be kept beside the colleague's.

**Tests.** `crates/gannet-cli/tests/regressions/merge/save_of_withdrawn_merge_doubles_record.py`.
