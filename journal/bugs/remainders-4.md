# remainders-4: after `!*`, devices disagree about a conflict (open)

**Found by** an independent tester of merging, as a lead.

**Symptom.** After `!*` was added to `.gannetmerge`, two devices kept their merged file and listed no conflict. A third, with the same history, listed one. No row was lost.

**Cause.** A device keeps a merged file that it already holds when the rule changes.

**Not fixed.** One fix treated a held view of an excluded path as a refused merge. It changed ids that other files held ([files7-2](files7-2.md)), which is worse, and was undone.

**Test.** Expected to fail: `crates/gannet-cli/tests/regressions/merge/disabled_merging_keeps_merged_file.py`.
