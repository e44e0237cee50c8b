# files8-6: A part of a pinned set that arrived before its main part was never checked out

- **Found by** the eighth independent tester of working files.
- **How it showed.** A shapefile lacked its .dbf file, and `status` was safe.
- **Cause.** A checkout examined only changed paths, although a change of one part can select the others.
- **Fix.** With selection rules, the plan also examines the other parts of each changed set, and their conflict copies. Cost: one lookup for each possible part.
- **Test.** `crates/gannet-cli/tests/regressions/merge/earlier_part_of_pinned_set_is_not_checked_out.py`, and `conflict_copy_of_earlier_pinned_part_is_not_checked_out.py` beside it
